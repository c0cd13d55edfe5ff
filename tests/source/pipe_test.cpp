#include "sdk/source/pipe.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "base/error.hpp"
#include "compute/events/blocks.hpp"

namespace halvard::source {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using std::string_literals::operator""s;

std::vector<Batch> read_all(const std::string& text) {
  std::istringstream input(text);
  BatchReader reader(input);
  std::vector<Batch> batches;
  while (auto batch = reader.next()) batches.push_back(std::move(*batch));
  return batches;
}

std::string error_of(const std::string& text) {
  try {
    read_all(text);
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

TEST(Pipe, ReadsEventsAfterTheirLine) {
  const auto batches = read_all(R"({"pulse": 7, "events": 2, "closed": 8, "cursor": "é"})"
                                "\n\n\0\0\0 \0\0\0\xff\xff\xff\xff\x05\0\0\0"s
                                R"({"sign_off": true})");
  ASSERT_EQ(batches.size(), 2);
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs;
  ASSERT_TRUE(events::unpack(batches[0].blocks.span(), pixels, tofs));
  EXPECT_THAT(pixels, ElementsAre(10, 32));
  EXPECT_THAT(tofs, ElementsAre(-1, 5));
  EXPECT_EQ(batches[0].closed, Pulse{8});
  EXPECT_EQ(batches[0].cursor->text(), "é");
  EXPECT_TRUE(batches[1].sign_off);
}

// Its one thread could not sort as fast as a large detector sends.
TEST(Pipe, LeavesTheSortingOfAnyBatchToTheLibraryWhichGivesTheSameBytes) {
  for (const size_t count : {kMaxPacketEvents, kMaxPacketEvents + 1, kMaxBatchEvents}) {
    std::vector<uint32_t> pixels(count);
    std::vector<int32_t> tofs(count);
    for (uint32_t at = 0; at < count; ++at) {
      pixels[at] = at * 2654435761U >> 14;
      tofs[at] = static_cast<int32_t>(at * 40503U % 1'000'003 * 10);
    }
    std::string text = fmt::format("{{\"pulse\": 7, \"events\": {}}}\n", count);
    text.append(reinterpret_cast<const char*>(pixels.data()), 4 * count);
    text.append(reinterpret_cast<const char*>(tofs.data()), 4 * count);
    const Batch batch = read_all(text).at(0);
    EXPECT_TRUE(batch.unsorted);
    EXPECT_EQ(sorted(batch).checksum, sorted(event_batch(Pulse{7}, pixels, tofs)).checksum);
  }
}

TEST(Pipe, ReadsAFileAsAWindowsEditorSavesIt) {
  const std::string line = R"({"readings": [{"name": "field", "value": 2}]})";
  const auto batches = read_all("\xef\xbb\xbf" + line + "\r\n\r\n" + line + "\r\n\r\n");
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].readings.at(0).value, 2);
}

TEST(Pipe, SaysWhenABatchWasGiven) {
  std::istringstream input("{\"monotonic_ns\": 5}\n{}");
  BatchReader reader(input);
  ASSERT_TRUE(reader.next());
  EXPECT_EQ(reader.given_at(), Instant(Duration(5)));
  ASSERT_TRUE(reader.next());
  EXPECT_EQ(reader.given_at(), std::nullopt);
}

TEST(Pipe, NamesWhatIsWrong) {
  EXPECT_THAT(error_of(R"({"monotonic_ns": 1800000000000000000})"), HasSubstr("in the future"));
  EXPECT_THAT(error_of("{}\n{\"closd\": 1}"), HasSubstr("batch 2: 'closd' is not a known key"));
  EXPECT_THAT(error_of(R"({"closed": -1})"), HasSubstr("whole number"));
  EXPECT_THAT(error_of(R"({"closed": 1.5})"), HasSubstr("whole number"));
  EXPECT_THAT(error_of(R"({"events": 1})"), HasSubstr("'pulse' is missing"));
  EXPECT_THAT(error_of(R"({"pulse": 1, "events": 99999999999})"), HasSubstr("at most"));
  EXPECT_THAT(error_of("{\"pulse\": 1, \"events\": 1}\nabcde"), HasSubstr("in the middle"));
  EXPECT_THAT(error_of(R"({"pulses": [{"pulse": 1, "time_ns": 1, "veto_bits": 4294967296}]})"),
              HasSubstr("'veto_bits'"));
  EXPECT_THAT(error_of("pulse 7"), HasSubstr("not JSON"));
  EXPECT_THAT(error_of(std::string(kMaxLineBytes + 1, 'x')), HasSubstr("longer than"));
}

}  // namespace
}  // namespace halvard::source
