#include "pipeline/exports/run_files.hpp"

#include <gtest/gtest.h>

#include "gateway/toy.hpp"
#include "pipeline/frames/late_events.hpp"

namespace halvard::exports {
namespace {

class ARunsFile : public testing::Test {
 protected:
  Outcome written() const {
    return {.manifest = {.landmark = {.offset = {9}},
                         .path = "1.nxs",
                         .automatic = true,
                         .doubts = amount_of_late_doubt(run)}};
  }
  bool note(const Outcome& outcome) {
    return record_outcome(gateway::toy(), {1}, outcome, 0, record);
  }
  bool is_due() const { return job_for(gateway::toy(), record).has_value(); }
  void doubt_from(Pulse first) { LateEvents{.doubts = {{"t", {{first, {30}}}}}}.add_to(run); }

  catalogue::Record record;
  RunSummary& run = record.summary.emplace(
      RunSummary{.plan = {.id = 1, .begin = {10}, .end = Pulse{20}}, .totals_at = Offset{9}});
};

TEST_F(ARunsFile, IsDueAndHoldsRetentionBackUntilItHasEveryLateDoubt) {
  ASSERT_TRUE(note(written()));
  EXPECT_TRUE(is_filed_whole(gateway::toy(), record));
  doubt_from({15});
  const Outcome slow = written();
  doubt_from({12});
  EXPECT_TRUE(note(slow));
  EXPECT_TRUE(is_due());
  EXPECT_FALSE(is_filed_whole(gateway::toy(), record));
  EXPECT_TRUE(note(written()));
  EXPECT_FALSE(is_due());
  EXPECT_TRUE(is_filed_whole(gateway::toy(), record));
  doubt_from({11});
  EXPECT_FALSE(note(slow));
}

TEST_F(ARunsFile, IsDueForALateDoubtThoughItHasNoEvents) {
  for (const Pulse first : {Pulse{15}, Pulse{12}}) {
    Outcome outcome = written();
    outcome.without_events = "they are lost";
    ASSERT_TRUE(note(outcome));
    EXPECT_FALSE(is_due());
    doubt_from(first);
    EXPECT_TRUE(is_due());
  }
}

TEST_F(ARunsFile, IsDueAfterADeletionOnlyIfThatWasFoundOutBeforeItHadOne) {
  record.notes[catalogue::kDeletedNote] = R"({"by": "ada"})";
  EXPECT_FALSE(is_due());
  record.notes[catalogue::kDeletedNote] = R"({"by": "retention", "before_file": true})";
  EXPECT_TRUE(is_due());
  EXPECT_TRUE(note(written()));
  EXPECT_FALSE(is_due());
}

TEST_F(ARunsFile, IsNotDueForTheDoubtsOfItsOwnFrames) {
  const Outcome of_a_release = written();
  run.sensor_doubts["t"] = {{{10}, {12}}};
  ASSERT_TRUE(note(of_a_release));
  EXPECT_FALSE(is_due());
}

}  // namespace
}  // namespace halvard::exports
