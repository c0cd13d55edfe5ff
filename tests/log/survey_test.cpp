// A survey finds a stream's end wherever the stream has moved.

#include "log/fixture.hpp"
#include "log/placement.hpp"

namespace halvard::log {
namespace {

class SurveyTest : public LogTest {
 protected:
  SurveyTest() : LogTest(5) {}
};

TEST_F(SurveyTest, FindsAStreamThatHasLeftAllItsFirstNodes) {
  TestWriter& writer = open_writer("a");
  const std::vector<Address> nodes = preferred_nodes(logs.roster(), kStream);
  for (size_t node = 0; node < 3; ++node) {
    world.kill(nodes[node]);
    world.run_for(3s);
    write(writer, 2);
  }
  const std::unique_ptr<Client> client = make_client(world.add_client("gateway"), logs.roster());
  const auto time_to_find = [&] {
    std::optional<Offset> found;
    const auto survey = client->survey(kStream, [&found](Offset bound) { found = bound; });
    return time_until([&found] { return found == Offset{6}; });
  };
  EXPECT_LT(time_to_find(), 1s);
  EXPECT_LT(time_to_find(), 20ms) << "it forgot where the stream is";
}

}  // namespace
}  // namespace halvard::log
