#include <gmock/gmock.h>
#include <unistd.h>

#include <climits>

#include "base/error.hpp"
#include "platform/files.hpp"
#include "sdk/source/spool_disk.hpp"
#include "sdk/source/spool_losses.hpp"

namespace halvard::source {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kSpool = 77;

std::string frame_of(uint64_t number, uint64_t spool = kSpool) {
  const SpoolRecord record{.place = {1, number}};
  return std::string(Bytes::join(spool_frame(encode(record), spool)).text());
}

std::vector<uint64_t> numbers_in(const std::string& text) {
  std::vector<uint64_t> numbers;
  for (const SpoolRecord& record : read_spool_records(Bytes::copy_of(text), kSpool)) {
    numbers.push_back(record.place.number);
  }
  return numbers;
}

TEST(SpoolFormat, ATornEndCostsOnlyTheTornRecord) {
  const std::string last = frame_of(2);
  for (size_t kept = 0; kept < last.size(); ++kept) {
    const std::string torn = frame_of(1) + last.substr(0, kept);
    EXPECT_THAT(numbers_in(torn), ElementsAre(1));
    EXPECT_THAT(numbers_in(torn + std::string(200, 'x')), ElementsAre(1));
  }
}

TEST(SpoolFormat, AnyFlippedBitCostsOnlyItsRecord) {
  for (size_t bit = 0; bit < 8 * frame_of(2).size(); ++bit) {
    std::string damaged = frame_of(2);
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THAT(numbers_in(frame_of(1) + damaged + frame_of(3)), ElementsAre(1, 3));
  }
}

TEST(SpoolFormat, AnotherSpoolsFrameIsNoRecord) {
  EXPECT_THAT(numbers_in(frame_of(1, kSpool + 1) + frame_of(2)), ElementsAre(2));
}

TEST(SpoolFormat, ADirectoryServesOneSourceAtATimeAndSaysWhatIsWrongWithIt) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("spool-{}", getpid());
  const auto refusal = [&](const std::string& source, const std::string& cause) {
    EXPECT_THAT([&] { open_spool_directory(directory, source); },
                ThrowsMessage<Error>(HasSubstr(cause)));
  };
  auto disk = open_spool_directory(directory, "small/bank1");
  const uint64_t id = disk->at_opening().identity.id;
  disk->write(4, 0, {Bytes::copy_of("abc")});
  refusal("small/bank1", "another source is using it");
  disk.reset();
  refusal("small/bank2", "it belongs to small/bank1");

  disk = open_spool_directory(directory, "small/bank1");
  EXPECT_EQ(disk->at_opening().identity.id, id);
  EXPECT_EQ(disk->at_opening().identity.life, 2);
  EXPECT_THAT(disk->at_opening().segments, ElementsAre(testing::Pair(4, 3)));
  // Its identity had no time, so its oldest file gave one.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  EXPECT_LT(std::chrono::abs(now - Duration(disk->at_opening().identity.empty_ns)), 600s);
  EXPECT_EQ(disk->read(4, 1, 9).text(), "bc");
  disk.reset();

  std::string identity = shell::read_file(directory / "identity");
  identity.back() ^= 1;
  shell::write_private_file(directory / "identity", identity);
  refusal("small/bank1", "damaged");
  identity[4] = 2;
  shell::write_private_file(directory / "identity", identity);
  refusal("small/bank1", "it has format 2");
  std::filesystem::remove(directory / "identity");
  refusal("small/bank1", "is missing");
  std::filesystem::remove_all(directory);
}

TEST(SpoolFormat, ADirectoryOpensThoughNoFileCanBeAddedToIt) {
  // Its identity has the longest path that there can be, which leaves no room for a draft's.
  const auto top = std::filesystem::temp_directory_path() / fmt::format("full-{}", getpid());
  std::filesystem::path directory = top;
  const size_t length = PATH_MAX - sizeof("/identity");
  while (length - directory.native().size() > 200) directory /= std::string(100, 'd');
  std::filesystem::create_directories(directory);
  open_spool_directory(top / "short", "small/bank1");
  directory /= std::string(length - directory.native().size() - 1, 'd');
  std::filesystem::rename(top / "short", directory);
  EXPECT_THROW(shell::write_private_file(directory / "identity", "a draft"), Error);

  EXPECT_EQ(open_spool_directory(directory, "small/bank1")->at_opening().identity.life, 2);
  EXPECT_EQ(open_spool_directory(directory, "small/bank1")->at_opening().identity.life, 3);
  std::filesystem::remove_all(top);
}

TEST(SpoolFormat, ADirectoryKeepsItsClockUntilTheMachineBoots) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("boot-{}", getpid());
  for (const bool boots : {false, true}) {
    auto disk = open_spool_directory(directory, "small/bank1");
    SpoolIdentity identity = disk->at_opening().identity;
    identity.clock_offset_ns = 5;
    if (boots) identity.boot = "another";
    disk->save(identity);
    disk.reset();
    identity = open_spool_directory(directory, "small/bank1")->at_opening().identity;
    EXPECT_EQ(identity.clock_offset_ns.has_value(), !boots);
  }
  std::filesystem::remove_all(directory);
}

TEST(DroppedTiming, KeepsNoWildId) {
  Batch declaration;
  for (const uint64_t closed : {7, 5'000'000, 9, 0}) {
    add_dropped(declaration, {.closed = {closed}}, SpoolOptions::kTiming, "");
  }
  EXPECT_EQ(declaration.closed, Pulse{9});
}

}  // namespace
}  // namespace halvard::source
