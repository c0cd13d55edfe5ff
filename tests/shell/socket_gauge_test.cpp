#include "platform/socket_gauge.hpp"

#include <gtest/gtest.h>

#include "platform/loop.hpp"
#include "runtime/port.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

class AGaugedLink : public testing::Test {
 protected:
  AGaugedLink() {
    server.listen([this](std::unique_ptr<Link> accepted) {
      far = std::move(accepted);
      far->on_message = [this](const Message& /*message*/) { ++received; };
    });
  }

  void send(size_t bytes) { link->send_packet({0x0101, {Bytes(std::vector<uint8_t>(bytes))}}); }
  std::vector<PathState> paths() { return read_gauges(client.loop().gauges); }

  Rig rig{true};
  RealEnv server{"server", rig.network};
  RealEnv client{"client", rig.network};
  std::unique_ptr<Link> link = client.dial("server");
  std::unique_ptr<Link> far;
  int received = 0;
};

TEST_F(AGaugedLink, IsReadFromTheKernelAlsoOnALinkThreadUntilItCloses) {
  client.use_link_threads(1);
  for (int sent = 1; sent <= 3; ++sent) {
    send(size_t{1} << 20);
    ASSERT_TRUE(run_all({&client, &server}, [&] { return received == sent; }));
    const std::vector<PathState> read = paths();
    ASSERT_EQ(read.size(), 1U);
    EXPECT_EQ(read[0].peer, "server");
    EXPECT_GT(read[0].least_round_trip, Duration{});
    EXPECT_GE(read[0].round_trip, read[0].least_round_trip);
  }
  link.reset();
  EXPECT_TRUE(run_all({&client, &server}, [&] { return paths().empty(); }));
}

TEST_F(AGaugedLink, ToAPeerThatHasStoppedReadingIsNoQueue) {
  send(1);
  ASSERT_TRUE(run_all({&client, &server}, [&] { return received == 1; }));
  send(size_t{64} << 20);
  EXPECT_TRUE(run_all({&client}, [&] { return paths().empty() && client.port().has_room(); }));
  EXPECT_GT(link->backlog_bytes(), 0U);
}

}  // namespace
}  // namespace halvard::shell
