// After a restore, the archives may have other entries at the offsets that a run's record names.

#include "archive/site.hpp"
#include "formats/source_record.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/undone.hpp"

namespace halvard::archive {
namespace {

using offline::Agreement;

/// The archives have a run with a late part and a reduction.
class UndoneNewsTest : public testing::Test, public Site {
 protected:
  void SetUp() override {
    story.run(9);
    while (instrument.stream_of(source) != kBank) ++source;
    Bytes& head = story.streams[kBank][40].head;
    Record batch = decode<Record>(head).value();
    batch.received_ns = 77;
    head = encode(batch);

    catalogue::Entry entry{.run = 1};
    const auto save = [&] {
      std::vector<log::Entry>& saved = story.streams[instrument.catalogue_stream()];
      saved.push_back({.offset = {saved.size()}, .wakes = true, .head = encode(entry)});
    };
    entry.record.late = {Offset{0}, {{source, {.begin = {40}, .end = {41}, .received_ns = 77}}}};
    save();
    entry.record.reductions = {{.ordered_ns = 88, .order_at = {1}}};
    save();
    entry.record.reductions[0].result_at = Offset{2};
    save();
    commit();
    ASSERT_TRUE(trimmed());
    offline::Directories all;
    for (const Disk& disk : disks) all.archives.push_back({"archive", disk});
    history = std::make_unique<offline::History>(instrument, all);
    run = load_run(*history, 1, Duration::zero());
    update_late(*history, run);
    ASSERT_EQ(run.reductions.size(), 1U);
    ASSERT_EQ(agreement_with(*history, run), Agreement::kSame);
  }

  SourceIndex source = 0;
  std::unique_ptr<offline::History> history;
  offline::Run run;
};

TEST_F(UndoneNewsTest, OtherLateEventsAtTheSameOffsetAreToldApart) {
  run.late.at.reset();
  ++run.late.sources[source].received_ns;
  EXPECT_EQ(agreement_with(*history, run), Agreement::kUndone);
}

TEST_F(UndoneNewsTest, AnotherLatePartAtTheSameOffsetIsToldApart) {
  run.late.sources[source].end = Offset{1000};
  EXPECT_EQ(agreement_with(*history, run), Agreement::kUndone);
  run.late.at = Offset{3};
  EXPECT_EQ(agreement_with(*history, run), Agreement::kUnproven);
}

TEST_F(UndoneNewsTest, AnotherReductionAtTheSameOffsetsIsToldApart) {
  ++run.reductions[0].ordered_ns;
  EXPECT_EQ(agreement_with(*history, run), Agreement::kUndone);
}

}  // namespace
}  // namespace halvard::archive
