// A source and an ingest that do not understand each other drop no batch.

#include <gmock/gmock.h>

#include "formats/source_messages.hpp"
#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

using testing::HasSubstr;

class AcrossReleases : public testing::Test {
 protected:
  /// Sends a batch while `change` garbles what `senders` say, and then no longer.
  void send_through(const std::vector<Address>& senders,
                    const std::function<void(Message&)>& change, const std::string& cause) {
    Life& left = rig.connect("left");
    for (const Address& sender : senders) rig.world.tamper(sender, change);
    for (const Address& ingest : rig.ingests) rig.world.reset_links(ingest);
    left.core->send(tagged_batch(0, 1));
    ASSERT_TRUE(rig.world.run_until(
        [&] { return left.failure || left.core->trouble().find(cause) != std::string::npos; },
        60s));
    rig.world.run_for(60s);
    EXPECT_EQ(left.failure, std::nullopt);
    EXPECT_EQ(left.outcomes.size(), 0);
    for (const Address& ingest : rig.ingests)
      std::ranges::copy(rig.world.find<Role>(ingest)->report().problems, back_inserter(problems));

    for (const Address& sender : senders) rig.world.tamper(sender, [](Message&) {});
    for (const Address& ingest : rig.ingests) rig.world.reset_links(ingest);
    ASSERT_TRUE(rig.world.run_until([&] { return !left.outcomes.empty(); }, 60s));
    EXPECT_EQ(left.outcomes[0].fate, Outcome::kSaved);
  }

  IngestRig rig{1};
  std::vector<std::string> problems;
};

TEST_F(AcrossReleases, ALibraryOfAnotherProtocolKeepsItsBatchesAndIsReported) {
  const auto change = [](Message& message) {
    std::ignore = dispatch(message, [&](source::Open open) {
      ++open.protocol;
      message = {source::Open::kType, encode(open)};
    });
  };
  send_through({"left-0"}, change, "speaks protocol 2");
  EXPECT_THAT(problems, testing::Contains(HasSubstr("left: It speaks protocol 2")));
}

TEST_F(AcrossReleases, ALibraryWhoseParcelsAreNotUnderstoodKeepsItsBatches) {
  const auto change = [](Message& message) {
    if (message.type == source::Parcel::kType)
      message = {message.type, encode(std::string("other"))};
  };
  send_through({"left-0"}, change, "malformed or unknown");
}

TEST_F(AcrossReleases, ALibraryThatDoesNotUnderstandItsIngestKeepsItsBatches) {
  const auto change = [](Message& message) {
    if (message.type == source::Welcome::kType)
      message = {message.type, encode(std::string("other"))};
  };
  send_through(rig.ingests, change, "not understood");
}

}  // namespace
}  // namespace halvard::sim
