#include "archive/site.hpp"
#include "serve/offline/archiver_links.hpp"

namespace halvard::archive {
namespace {

using offline::ArchiverLinks;
using offline::ReadReply;
using offline::ReadRequest;
using offline::Wait;

class RemoteReading : public testing::Test, public Site {
 protected:
  void SetUp() override { ASSERT_TRUE(archive_runs({5})); }

  void connect(const std::string& name) {
    links.emplace(world.add_client("reader"), kArchivers, name,
                  [this](ArchiverLinks::Surveys now) { surveys = std::move(now); });
  }

  Duration survey(Wait wait) {
    const Instant began = world.now();
    bool done = false;
    links->survey(wait, [&] { done = true; });
    EXPECT_TRUE(world.run_until([&] { return done; }, 20s));
    return world.now() - began;
  }

  std::vector<log::Entry> read(const ReadRequest& request, const std::vector<Address>& from) {
    std::optional<std::vector<log::Entry>> entries;
    links->ask({request, from,
                [](const Address&, const ReadReply& reply) { return !reply.entries.empty(); }},
               [&](const std::vector<ReadReply>& replies) {
                 entries = replies.empty() ? std::vector<log::Entry>() : replies.back().entries;
               });
    EXPECT_TRUE(world.run_until([&] { return entries.has_value(); }, 500ms));
    return entries.value_or(std::vector<log::Entry>());
  }

  const ReadRequest first_few{kBank, {{0}, {20}}};
  ArchiverLinks::Surveys surveys;
  std::optional<ArchiverLinks> links;
};

TEST_F(RemoteReading, GivesEntriesOrTheirDigestsAndNothingOfOtherPaths) {
  connect(instrument.name);
  survey(Wait::kForAll);
  const std::vector<log::Entry> whole = read(first_few, kArchivers);
  const std::vector<log::Entry> digests = read({kBank, first_few.offsets, true}, kArchivers);
  ASSERT_FALSE(whole.empty());
  ASSERT_EQ(digests.size(), whole.size());
  size_t bodies = 0;
  for (size_t index = 0; index < whole.size(); ++index) {
    const log::Entry& saved = story.streams[kBank][index];
    EXPECT_EQ(whole[index].body, saved.body);
    EXPECT_EQ(digests[index].head, saved.head);
    if (saved.body.empty()) continue;
    ++bodies;
    EXPECT_EQ(digests[index].body,
              encode(offline::BodyDigest{{index}, checksum(saved.body.span())}));
  }
  EXPECT_GT(bodies, 0);
  for (const char* stream : {"story/absent", "../streams/story/left", "/elsewhere"}) {
    EXPECT_TRUE(read({stream, first_few.offsets}, kArchivers).empty());
  }
}

TEST_F(RemoteReading, ShowsNothingOfAnUnknownInstrument) {
  connect("../runs/story");
  survey(Wait::kForAll);
  EXPECT_TRUE(surveys.empty());
}

TEST_F(RemoteReading, HardlyWaitsForAnArchiverThatIsPausedAndUsesItOnceItAnswers) {
  world.set_paused(kArchivers[0], true);
  connect(instrument.name);
  EXPECT_LT(survey(Wait::kForAllButOne), 300ms);
  EXPECT_EQ(surveys.size(), 2);
  EXPECT_FALSE(read(first_few, kArchivers).empty());
  EXPECT_GT(survey(Wait::kForAll), 1s);
  EXPECT_LT(survey(Wait::kForAll), 300ms);
  world.set_paused(kArchivers[0], false);
  ASSERT_TRUE(world.run_until([this] { return surveys.size() == 3; }, 1s));
  EXPECT_FALSE(read(first_few, {kArchivers[0]}).empty());
}

TEST_F(RemoteReading, TurnsToAnotherCopyWhenTheFirstStopsDiesOrLacksIt) {
  connect(instrument.name);
  survey(Wait::kForAll);
  EXPECT_FALSE(read(first_few, {kArchivers[2], kArchivers[1]}).empty());
  world.set_paused(kArchivers[0], true);
  for (int turn = 0; turn < 20; ++turn) EXPECT_FALSE(read(first_few, kArchivers).empty());
  world.set_paused(kArchivers[0], false);
  world.run_for(1s);
  world.kill(kArchivers[0]);
  EXPECT_FALSE(read(first_few, kArchivers).empty());
  world.restart(kArchivers[0]);
  survey(Wait::kForAll);
  EXPECT_FALSE(read(first_few, {kArchivers[0]}).empty());
}

}  // namespace
}  // namespace halvard::archive
