#include "adapters/kafka/decode.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "kafka/messages.hpp"
#include "kafka/messages_generated.h"

namespace halvard::kafka {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Recorded : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists("../shared/data")) GTEST_SKIP() << "../shared/data is absent";
  }

  Decoded decode(const std::string& name) {
    std::ifstream file("../shared/data/" + name, std::ios::binary);
    const std::vector<uint8_t> bytes(std::istreambuf_iterator<char>(file), {});
    return decoder_.decode(bytes);
  }

 private:
  Decoder decoder_;
};

TEST_F(Recorded, Ev44HasItsKnownEvents) {
  const auto message = std::get<EventMessage>(decode("example_ev44_fb.dat"));
  ASSERT_EQ(message.parts.size(), 1);
  EXPECT_EQ(message.parts[0].tofs_ns.size(), 1577);
  EXPECT_TRUE(std::ranges::equal(message.parts[0].pixels, message.parts[0].tofs_ns));
}

TEST_F(Recorded, F144HasItsKnownValue) {
  const auto reading = std::get<ReadingMessage>(decode("f144.bin"));
  EXPECT_EQ(reading.source, "t_julabo");
  EXPECT_EQ(reading.value, 19.0);
  EXPECT_EQ(reading.time_ns, 1666004422815024128);
}

TEST_F(Recorded, AClearedAlarmIsValidAndOlderEventsAreRefused) {
  EXPECT_TRUE(std::get<ValidityMessage>(decode("al00.bin")).valid);
  EXPECT_THAT(std::get<Malformed>(decode("ev42.bin")).cause, HasSubstr("ev42"));
}

/// Built by slot number, so that it does not share a mistake with the schema.
Bytes ev44_by_slots(const std::vector<int64_t>& times, const std::vector<int32_t>& firsts,
                    const std::vector<int32_t>& tofs, const std::vector<int32_t>& pixels) {
  flatbuffers::FlatBufferBuilder builder;
  const std::map<flatbuffers::voffset_t, flatbuffers::Offset<void>> slots{
      {0, builder.CreateString("detector").Union()},
      {2, builder.CreateVector(times).Union()},
      {3, builder.CreateVector(firsts).Union()},
      {4, builder.CreateVector(tofs).Union()},
      {5, builder.CreateVector(pixels).Union()}};
  const auto start = builder.StartTable();
  for (const auto& [slot, offset] : slots) {
    builder.AddOffset(flatbuffers::FieldIndexToOffset(slot), offset);
  }
  builder.Finish(flatbuffers::Offset<void>(builder.EndTable(start)), "ev44");
  return Bytes::copy_of(std::span(builder.GetBufferPointer(), builder.GetSize()));
}

TEST(Decode, KeepsTimesAndPixelsApartAtAnyAlignment) {
  const Bytes shifted = Bytes::join(std::vector{
      Bytes::copy_of("x"), ev44_by_slots({7, 8, 9}, {0, 2, 2}, {-5, 600, 700}, {1, 2, 3})});
  Decoder decoder;
  const auto message = std::get<EventMessage>(decoder.decode(shifted.span().subspan(1)));
  ASSERT_EQ(message.parts.size(), 3);
  EXPECT_EQ(message.parts[0].time_ns, 7);
  EXPECT_THAT(message.parts[0].tofs_ns, ElementsAre(-5, 600));
  EXPECT_THAT(message.parts[0].pixels, ElementsAre(1, 2));
  EXPECT_TRUE(message.parts[1].tofs_ns.empty());
  EXPECT_EQ(message.parts[2].time_ns, 9);
  EXPECT_THAT(message.parts[2].pixels, ElementsAre(3));
}

TEST(Decode, NamesWhatIsWrongWithEvents) {
  const auto cause = [](const Bytes& bytes) {
    return std::get<Malformed>(Decoder().decode(bytes.span())).cause;
  };
  EXPECT_THAT(cause(ev44_by_slots({7}, {0}, {1, 2}, {1})), HasSubstr("1 pixel ids but 2 times"));
  EXPECT_THAT(cause(ev44_by_slots({7, 8}, {0}, {1}, {1})), HasSubstr("2 pulse times but 1"));
  EXPECT_THAT(cause(ev44_by_slots({}, {}, {1}, {1})), HasSubstr("belong to a pulse"));
  EXPECT_THAT(cause(ev44_by_slots({7}, {1}, {1, 2}, {1, 2})), HasSubstr("belong to a pulse"));
  EXPECT_THAT(cause(ev44_by_slots({7, 8}, {0, 3}, {1, 2}, {1, 2})), HasSubstr("do not rise"));
  EXPECT_THAT(cause(ev44_by_slots({7, 8}, {0, -1}, {1, 2}, {1, 2})), HasSubstr("do not rise"));
}

TEST(Decode, EmptyVectorsAreNoPulseAtAll) {
  const Decoded decoded = Decoder().decode(ev44_by_slots({}, {}, {}, {}).span());
  EXPECT_TRUE(std::get<EventMessage>(decoded).parts.empty());
}

TEST(Decode, AMessageThatIsCutShortIsMalformed) {
  const Bytes whole = ev44("detector", {{7, {1, 2}, {3, 4}}});
  Decoder decoder;
  for (size_t length = 8; length + 4 < whole.size(); ++length) {
    EXPECT_TRUE(std::holds_alternative<Malformed>(decoder.decode(whole.span().first(length))))
        << length;
  }
}

}  // namespace
}  // namespace halvard::kafka
