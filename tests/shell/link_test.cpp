#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "platform/tls.hpp"
#include "platform/wire.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

using testing::HasSubstr;

constexpr MessageType kSourceMessage = 0x0301;
constexpr MessageType kLogMessage = 0x0101;

Bytes noise(size_t size, uint64_t seed) {
  std::vector<uint8_t> bytes(size);
  std::mt19937_64 random(seed);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return Bytes(std::move(bytes));
}

/// One end of a link, and all that has come out of it.
struct End {
  void take(std::unique_ptr<Link> taken) {
    link = std::move(taken);
    link->on_message = [this](const Message& message) { messages.push_back(message); };
    link->on_close = [this](const std::string& reason) { closed += reason; };
    link->on_drained = [this] { ++drains; };
  }

  std::unique_ptr<Link> link;
  std::vector<Message> messages;
  std::string closed;
  int drains = 0;
};

/// The parameter says whether links use TLS.
class LinkTest : public testing::TestWithParam<bool> {
 protected:
  LinkTest() {
    server.listen([this](std::unique_ptr<Link> link) { far.take(std::move(link)); });
  }

  bool run(const std::function<bool()>& done) { return run_all({&client, &server}, done); }
  void connect() {
    near.take(client.dial("server"));
    ASSERT_TRUE(run([&] { return far.link != nullptr; }));
  }
  /// Why a link from a peer with these credentials is closed after sending this packet.
  std::string refusal_of(const Credentials& credentials, const Packet& packet) {
    Network network = rig.network;
    network.credentials = credentials;
    RealEnv outsider("outsider", network);
    End end;
    end.take(outsider.dial("server"));
    end.link->send_packet(packet);
    EXPECT_TRUE(run_all({&outsider, &server},
                        [&] { return !end.closed.empty() || !far.messages.empty(); }));
    return end.closed;
  }
  Credentials with_token(const std::string& token) const {
    return {.authority = rig.network.credentials.authority, .token = token};
  }

  Rig rig{GetParam()};
  RealEnv server{"server", rig.network};
  RealEnv client{"powder/node-01", rig.network};
  End near;
  End far;
};

TEST_P(LinkTest, ClosesWhenItsPeerIsGivenAnotherHost) {
  std::shared_ptr<const void> edition = std::make_shared<int>();
  size_t reviews = 0;
  Network network = rig.network;
  network.edition = [&] {
    ++reviews;
    return edition;
  };
  RealEnv dialler("client", network);
  End end;
  end.take(dialler.dial("server"));
  ASSERT_TRUE(run_all({&dialler, &server}, [&] { return reviews > 0 && far.link != nullptr; }));
  EXPECT_EQ(end.closed, "");
  rig.route.host = "127.0.0.2";
  edition = std::make_shared<int>();
  ASSERT_TRUE(run_all({&dialler, &server}, [&] { return !end.closed.empty(); }));
  EXPECT_EQ(end.closed, "server has moved to 127.0.0.2");
}

TEST_P(LinkTest, CarriesMessagesOfEverySizeInOrder) {
  near.take(client.dial("server"));
  std::vector<Bytes> sent;
  for (const size_t size : {0, 1, 7, 8, 16375, 16376, 16384, 16385, 131072, 5'000'001, 0, 3}) {
    const Bytes body = sent.emplace_back(noise(size, size));
    near.link->send_packet(
        {kLogMessage, {body.slice(0, size / 3), {}, body.slice(size / 3, size - size / 3)}});
  }
  for (uint64_t i = 0; i < 3000; ++i) {
    near.link->send_packet({kLogMessage, {sent.emplace_back(noise(i % 97, i))}});
  }
  ASSERT_TRUE(run([&] { return far.messages.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) ASSERT_TRUE(far.messages[i].body == sent[i]) << i;
  EXPECT_EQ(far.link->peer_name(), "powder/node-01");
  EXPECT_TRUE(far.link->peer_may(Right::kAdminister, "powder"));
}

TEST_P(LinkTest, CountsTheBytesOfAMessageThatIsNotWholeYet) {
  connect();
  const uint64_t before = far.link->received_bytes();
  const size_t messages = far.messages.size();
  near.link->send_packet({kLogMessage, {noise(32 << 20, 1)}});
  ASSERT_TRUE(run([&] { return far.link->received_bytes() > before; }));
  EXPECT_EQ(far.messages.size(), messages);
  ASSERT_TRUE(run([&] { return far.messages.size() > messages; }));
  EXPECT_GE(far.link->received_bytes(), before + (32 << 20));
}

TEST_P(LinkTest, APeerThatDoesNotReadPushesBack) {
  connect();
  far.link->set_reading(false);
  near.drains = 0;
  const Bytes body = noise(1 << 20, 1);
  for (int i = 0; i < 64; ++i) near.link->send_packet({kLogMessage, {body}});
  server.run_for(20ms);
  client.run_for(20ms);
  EXPECT_TRUE(far.messages.empty());
  EXPECT_GT(near.link->backlog_bytes(), 0U);
  EXPECT_EQ(near.drains, 0);

  far.link->set_reading(true);
  ASSERT_TRUE(run([&] { return far.messages.size() == 64; }));
  EXPECT_EQ(near.link->backlog_bytes(), 0U);
  EXPECT_EQ(near.drains, 1);
}

TEST_P(LinkTest, ReadingStopsBetweenMessagesThatCameTogether) {
  connect();
  far.link->on_message = [&](const Message& message) {
    far.messages.push_back(message);
    far.link->set_reading(false);
  };
  for (int i = 0; i < 3; ++i) near.link->send_packet({kLogMessage, {}});
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(run([&] { return far.messages.size() >= count; }));
    server.run_for(5ms);
    EXPECT_EQ(far.messages.size(), count);
    far.link->set_reading(true);
  }
}

TEST_P(LinkTest, TooLongABacklogClosesIt) {
  connect();
  const Bytes body(std::vector<uint8_t>(kMaxMessageBytes / 8));
  for (int i = 0; i < 18; ++i) near.link->send_packet({kLogMessage, {body}});
  EXPECT_EQ(near.closed, "");
  ASSERT_TRUE(client.run_until([&] { return !near.closed.empty(); }, kTestPatience));
  EXPECT_THAT(near.closed, HasSubstr("too far behind"));
}

TEST_P(LinkTest, WhatWasSentBeforeDroppingItArrivesBeforeTheClose) {
  connect();
  near.link->send_packet({kLogMessage, {noise(1000, 1)}});
  near.link.reset();
  far.link->send_packet({kLogMessage, {}});
  ASSERT_TRUE(run([&] { return !far.closed.empty(); }));
  EXPECT_EQ(far.messages.size(), 1U);
}

TEST_P(LinkTest, ACallbackMayDestroyIt) {
  connect();
  int calls = 0;
  far.link->on_message = [&, padding = std::string(100, 'x')](const Message& /*message*/) {
    far.link.reset();
    calls += static_cast<int>(padding.size());
  };
  for (int i = 0; i < 3; ++i) near.link->send_packet({kLogMessage, {}});
  ASSERT_TRUE(run([&] { return !near.closed.empty(); }));
  EXPECT_EQ(calls, 100);
  EXPECT_EQ(far.closed, "");
}

TEST_P(LinkTest, FailuresToConnectComeThroughOnClose) {
  near.take(client.dial("unknown"));
  ASSERT_TRUE(run([&] { return !near.closed.empty(); }));

  End misdialled;
  misdialled.take(client.dial("another"));
  ASSERT_TRUE(run([&] { return !misdialled.closed.empty(); }));
  EXPECT_THAT(misdialled.closed, HasSubstr("another process was dialled"));

  const Rig empty(GetParam());
  RealEnv lonely("client", empty.network);
  End refused;
  refused.take(lonely.dial("server"));
  EXPECT_TRUE(lonely.run_until([&] { return !refused.closed.empty(); }, kTestPatience));
}

TEST_P(LinkTest, TheShellAnswersForReports) {
  server.answer_reports([] { return Report{.state = "leader"}; });
  connect();
  near.link->send(ReportRequest{});
  ASSERT_TRUE(run([&] { return !near.messages.empty(); }));
  Report report = decode<Report>(near.messages[0].body).value_or(Report());
  EXPECT_EQ(report.state, "leader");
  EXPECT_EQ(report.metrics["pid"], ::getpid());
  EXPECT_GT(report.metrics["private_bytes"], 0);
  EXPECT_GT(report.metrics["received_from_node_bytes_total"], 0);
  EXPECT_TRUE(far.messages.empty());
}

TEST_P(LinkTest, AProcessThatWakesReadsItsMessagesBeforeItsTimeoutsFire) {
  connect();
  std::optional<size_t> seen_at_timeout;
  const Pending timeout = server.after(1ms, [&] { seen_at_timeout = far.messages.size(); });
  const Bytes body = noise(1000, 1);
  near.link->send_packet({kLogMessage, {body}});
  for (int i = 0; i < 49; ++i) near.link->send_packet({kLogMessage, {body}});
  ASSERT_TRUE(client.run_until([&] { return near.link->backlog_bytes() == 0; }, kTestPatience));
  std::this_thread::sleep_for(50ms);
  ASSERT_TRUE(server.run_until([&] { return seen_at_timeout.has_value(); }, kTestPatience));
  EXPECT_EQ(seen_at_timeout, 50U);
}

TEST_P(LinkTest, OutsidersAreHeldToTheirTokensAndProtocols) {
  const Credentials valid = with_token(rig.network.credentials.token);
  EXPECT_THAT(refusal_of(valid, {kSourceMessage}),
              HasSubstr("only the cluster's own processes may reach"));
  server.access();
  EXPECT_THAT(refusal_of(with_token("wrong"), {kSourceMessage}),
              HasSubstr("wrong or has been revoked"));
  EXPECT_THAT(refusal_of(valid, {kLogMessage}), HasSubstr("may send message type 0x0101"));
  EXPECT_THAT(refusal_of(valid, Packet::of(ReportRequest{})), HasSubstr("may send message type"));
  const Bytes huge(std::vector<uint8_t>(kMaxOutsiderMessageBytes + 1));
  EXPECT_THAT(refusal_of(valid, {kSourceMessage, {huge}}), HasSubstr("over the limit"));
  EXPECT_EQ(refusal_of(valid, {kSourceMessage}), "");
  EXPECT_EQ(far.link->peer_name(), "operator");
}

TEST_P(LinkTest, AnOutsiderThatReadsNoRepliesIsClosed) {
  server.access();
  Network network = rig.network;
  network.credentials = with_token(rig.network.credentials.token);
  RealEnv outsider("outsider", network);
  const auto link = outsider.dial("server");
  ASSERT_TRUE(run_all({&outsider, &server}, [&] { return far.link != nullptr; }));
  EXPECT_FALSE(far.link->peer_is_member());
  const Bytes reply = noise(kMaxOutsiderBacklogBytes / 8, 1);
  for (int i = 0; i < 512; ++i) far.link->send_packet({kSourceMessage, {reply}});
  ASSERT_TRUE(server.run_until([&] { return !far.closed.empty(); }, kTestPatience));
  EXPECT_THAT(far.closed, HasSubstr("too far behind"));
}

INSTANTIATE_TEST_SUITE_P(Transports, LinkTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Unix"; });

/// Both sockets are on link threads.
class MovedLinkTest : public LinkTest {
 protected:
  void SetUp() override {
    server.use_link_threads(2);
    client.use_link_threads(1);
    connect();
    near.link->send_packet({kLogMessage, {large}});
    ASSERT_TRUE(run([&] { return !far.messages.empty(); }));
    run_what_is_posted(server);
    run_what_is_posted(client);
    far.messages.clear();
  }
  static void run_what_is_posted(RealEnv& env) {
    bool reached = false;
    env.post([&] { reached = true; });
    env.run_until([&] { return reached; });
  }

  const Bytes large = noise(1 << 20, 1);
};

TEST_P(LinkTest, LosesNothingWhenItsSocketsMoveInTheMiddleOfMessages) {
  server.use_link_threads(1);
  client.use_link_threads(1);
  connect();
  std::vector<Bytes> sent;
  for (uint64_t i = 0; i < 300; ++i) sent.push_back(noise(i % 3 == 1 ? i * 7919 % 300'000 : i, i));
  far.link->on_message = [&](const Message& message) {
    far.link->send_packet({message.type, {message.body}});
  };
  near.link->gather_sends();
  for (const Bytes& body : sent) near.link->send_packet({kLogMessage, {body}});
  ASSERT_TRUE(run([&] { return near.messages.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) ASSERT_TRUE(near.messages[i].body == sent[i]) << i;
}

TEST_P(MovedLinkTest, BytesFlowWhileNeitherOwnerRuns) {
  const uint64_t all = far.link->received_bytes() + (32 << 20);
  near.link->send_packet({kLogMessage, {Bytes(std::vector<uint8_t>(32 << 20))}});
  RealEnv idle("idle", rig.network);
  EXPECT_TRUE(run_all({&idle}, [&] { return far.link->received_bytes() > all; }));
  EXPECT_TRUE(far.messages.empty());
}

TEST_P(MovedLinkTest, APeerThatDoesNotReadPushesBack) {
  far.link->set_reading(false);
  for (int i = 0; i < 64; ++i) near.link->send_packet({kLogMessage, {large}});
  server.run_for(50ms);
  client.run_for(50ms);
  EXPECT_TRUE(far.messages.empty());
  EXPECT_GT(near.link->backlog_bytes(), 0U);

  near.drains = 0;
  far.link->set_reading(true);
  ASSERT_TRUE(run([&] { return far.messages.size() == 64 && near.drains > 0; }));
  EXPECT_TRUE(run([&] { return near.link->backlog_bytes() == 0; }));
}

TEST_P(MovedLinkTest, TooLongABacklogClosesIt) {
  for (size_t sent = 0; sent < 2 * kMaxBacklogBytes; sent += large.size()) {
    near.link->send_packet({kLogMessage, {large}});
  }
  ASSERT_TRUE(client.run_until([&] { return !near.closed.empty(); }, kTestPatience));
  EXPECT_THAT(near.closed, HasSubstr("too far behind"));
}

TEST_P(MovedLinkTest, WhatWasSentBeforeDroppingItArrivesBeforeTheClose) {
  far.link->on_message = [&](const Message& message) {
    far.messages.push_back(message);
    far.link->set_reading(false);
  };
  near.link->gather_sends();
  for (int i = 0; i < 3; ++i) near.link->send_packet({kLogMessage, {}});
  near.link.reset();
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(run([&] { return far.messages.size() >= count; }));
    server.run_for(5ms);
    EXPECT_EQ(far.messages.size(), count);
    EXPECT_EQ(far.closed, "");
    far.link->set_reading(true);
  }
  ASSERT_TRUE(run([&] { return !far.closed.empty(); }));
  EXPECT_EQ(far.closed, kPeerClosed);
}

TEST_P(MovedLinkTest, ACallbackMayDestroyIt) {
  int calls = 0;
  far.link->on_message = [&](const Message& /*message*/) {
    far.link.reset();
    ++calls;
  };
  for (int i = 0; i < 3; ++i) near.link->send_packet({kLogMessage, {large}});
  ASSERT_TRUE(run([&] { return !near.closed.empty(); }));
  EXPECT_EQ(calls, 1);
  EXPECT_EQ(far.closed, "");
}

TEST_P(MovedLinkTest, AnOutsiderIsStillHeldToItsLimitsAndProtocols) {
  server.access();
  Network network = rig.network;
  network.credentials = with_token(rig.network.credentials.token);
  RealEnv outsider("outsider", network);
  const auto refusal_after_moving = [&](const Packet& packet) {
    End end;
    far = {};
    end.take(outsider.dial("server"));
    end.link->send_packet({kSourceMessage, {large}});
    EXPECT_TRUE(run_all({&outsider, &server}, [&] { return !far.messages.empty(); }));
    run_what_is_posted(server);
    end.link->send_packet(packet);
    EXPECT_TRUE(
        run_all({&outsider, &server}, [&] { return !end.closed.empty() && !far.closed.empty(); }));
    return end.closed;
  };
  EXPECT_THAT(refusal_after_moving({kLogMessage}), HasSubstr("may send message type 0x0101"));
  const Bytes huge(std::vector<uint8_t>(kMaxOutsiderMessageBytes + 1));
  EXPECT_THAT(refusal_after_moving({kSourceMessage, {huge}}), HasSubstr("over the limit"));
}

INSTANTIATE_TEST_SUITE_P(Transports, MovedLinkTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Unix"; });

using TlsLinkTest = LinkTest;

TEST_P(TlsLinkTest, BothSidesMustBelongToTheCluster) {
  EXPECT_THAT(refusal_of(with_token(""), {kSourceMessage}), HasSubstr("a token is needed"));
  const Rig other;
  EXPECT_THAT(refusal_of(other.network.credentials, {kLogMessage}),
              HasSubstr("not this cluster's"));
  Credentials foreign = other.network.credentials;
  foreign.authority = rig.network.credentials.authority;
  EXPECT_NE(refusal_of(foreign, {kLogMessage}), "");
  EXPECT_EQ(far.link, nullptr);
}

INSTANTIATE_TEST_SUITE_P(Tls, TlsLinkTest, testing::Values(true));

TEST(UnixLink, WorksInADirectoryTooDeepForASocketAddress) {
  Rig rig;
  rig.route.socket = rig.directory / std::string(200, 'd') / "server";
  std::filesystem::create_directory(rig.route.socket.parent_path());
  RealEnv env("server", rig.network);
  bool accepted = false;
  env.listen([&](std::unique_ptr<Link> /*link*/) { accepted = true; });
  const auto link = env.dial("server");
  EXPECT_TRUE(env.run_until([&] { return accepted; }, kTestPatience));
}

}  // namespace
}  // namespace halvard::shell
