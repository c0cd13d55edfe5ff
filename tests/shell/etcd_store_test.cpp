#include <gmock/gmock.h>

#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include <csignal>
#include <list>

#include "platform/etcd_client.hpp"
#include "platform/etcd_upkeep.hpp"
#include "platform/sockets.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

class EtcdStoreTest : public testing::Test {
 protected:
  /// Tries until there is an answer, as protocol code does.
  MetaValue get(const std::string& key) {
    std::optional<MetaValue> found;
    for (const Instant give_up = env.now() + kTestPatience; !found && env.now() < give_up;) {
      const Pending call = env.meta().get(key, [&](auto answer) { found = std::move(answer); });
      env.run_until([&] { return !call.waiting(); });
    }
    return found.value_or(MetaValue{.revision = -1});
  }

  SwapResult swap_once(const std::string& key, int64_t revision, const Bytes& value) {
    SwapResult result;
    const Pending call =
        env.meta().swap(key, revision, value, [&](auto answer) { result = std::move(answer); });
    env.run_until([&] { return !call.waiting(); });
    return result;
  }

  /// Returns the key as it is once that is known.
  MetaValue swap(const std::string& key, int64_t revision, const Bytes& value) {
    SwapResult result;
    for (int tries = 0; tries < 60 && result.outcome == SwapResult::kUnknown; ++tries) {
      result = swap_once(key, revision, value);
    }
    return result.current;
  }

  EtcdTrio etcd;
  RealEnv env{"test", etcd.network()};
};

TEST_F(EtcdStoreTest, GetsListsAndSwaps) {
  EXPECT_EQ(get("a/1").revision, 0);
  const Bytes binary(std::vector<uint8_t>{0, 255, 10, 0, 1});
  const MetaValue first = swap("a/1", 0, binary);
  EXPECT_EQ(first.value, binary);
  EXPECT_EQ(swap("a/1", 0, Bytes::copy_of("late")).revision, first.revision);
  EXPECT_GT(swap("a/1", first.revision, {}).revision, first.revision);
  const Bytes large(std::vector<uint8_t>(500'000, 7));
  swap("a/2", 0, large);
  swap("b", 0, binary);

  std::optional<std::vector<MetaValue>> listed;
  while (!listed) {
    const Pending call = env.meta().list("a/", [&](auto answer) { listed = std::move(answer); });
    env.run_until([&] { return !call.waiting(); });
  }
  ASSERT_EQ(listed->size(), 2U);
  EXPECT_TRUE(listed->front().value.empty());
  EXPECT_EQ(listed->back().key, "a/2");
  EXPECT_TRUE(listed->back().value == large);
}

class EtcdAlarmTest : public EtcdStoreTest {
 protected:
  void SetUp() override {
    MetaValue stored;
    for (int write = 0; write < 60; ++write) {
      stored = swap("key", stored.revision, Bytes(std::vector<uint8_t>(100'000)));
    }
    ask("maintenance/alarm", {{"action", "ACTIVATE"}, {"memberID", "7"}, {"alarm", "NOSPACE"}});
    full = report();
    EXPECT_EQ(full.metrics.at("etcd_alarms"), 1);
    EXPECT_THAT(full.problems, testing::Contains(testing::HasSubstr("NOSPACE")));
    ASSERT_EQ(swap_once("other", 0, {}).outcome, SwapResult::kUnknown);
  }

  nlohmann::json ask(const char* path, const nlohmann::json& request) {
    nlohmann::json answer;
    for (int tries = 0; tries < 60 && answer.is_null(); ++tries) {
      bool ended = false;
      env.etcd().call(0, path, request, kTestPatience,
                      [&](const nlohmann::json* reply, const auto&...) {
                        if (reply != nullptr) answer = *reply;
                        ended = true;
                      });
      env.run_until([&] { return ended; });
    }
    return answer;
  }

  Report report() { return etcd_report(ask("maintenance/status", nlohmann::json::object())); }

  void expect_recovery() {
    EXPECT_NE(swap("other", 0, {}).revision, 0);
    EXPECT_EQ(report().metrics.at("etcd_alarms"), 0);
    EXPECT_LT(report().metrics.at("etcd_size_bytes"), full.metrics.at("etcd_size_bytes") / 4);
    EXPECT_EQ(get("key").value.size(), 100'000);
  }

  Report full;
};

TEST_F(EtcdAlarmTest, AnAlarmIsReportedAndLiftedAndTheSpaceGivenBack) {
  const EtcdUpkeep upkeep(
      env, [] { return std::vector<size_t>{0}; }, 10ms);
  expect_recovery();
}

TEST_F(EtcdAlarmTest, TheSpaceIsGivenBackThoughACompactionTimesOut) {
  for (const size_t member : {1, 2}) etcd.signal(member, SIGSTOP);
  ASSERT_TRUE(run_all({&env}, [this] { return report().state == "electing"; }));
  int rounds = 0;
  const auto members = [&rounds] {
    ++rounds;
    return std::vector<size_t>{0};
  };
  const EtcdUpkeep upkeep(env, members, 10ms);
  // Either shows that the first compaction has been given up.
  ASSERT_TRUE(run_all(
      {&env}, [&] { return rounds > 1 || etcd.log().find("defragmenting") != std::string::npos; }));
  for (const size_t member : {1, 2}) etcd.signal(member, SIGCONT);
  expect_recovery();
}

TEST_F(EtcdAlarmTest, AnAlarmIsLiftedThoughAnotherHasCompacted) {
  const nlohmann::json status = ask("maintenance/status", nlohmann::json::object());
  ask("kv/compaction", {{"revision", status.at("header").at("revision")}});
  const EtcdUpkeep upkeep(
      env, [] { return std::vector<size_t>{0}; }, 10ms);
  expect_recovery();
}

TEST_F(EtcdStoreTest, WithoutAMajorityTheLatestValueIsNotGiven) {
  swap("key", 0, {});
  for (const size_t member : {0, 1}) etcd.signal(member, SIGKILL);
  std::optional<MetaValue> latest = MetaValue();
  const Pending call =
      env.meta().get_latest("key", [&](auto answer) { latest = std::move(answer); });
  env.run_until([&] { return !call.waiting(); });
  EXPECT_FALSE(latest.has_value());
}

TEST_F(EtcdStoreTest, TheLatestListIsGivenOnlyWithAMajority) {
  const auto list_latest = [this] {
    std::optional<std::vector<MetaValue>> listed;
    const Pending call =
        env.meta().list_latest("k", [&](auto answer) { listed = std::move(answer); });
    env.run_until([&] { return !call.waiting(); });
    return listed;
  };
  swap("key", 0, {});
  EXPECT_EQ(list_latest().value().size(), 1);
  for (const size_t member : {0, 1}) etcd.signal(member, SIGKILL);
  EXPECT_FALSE(list_latest().has_value());
}

TEST_F(EtcdStoreTest, WithoutAMajoritySwapsAreUnknownAndReadsGoOn) {
  const MetaValue stored = swap("key", 0, Bytes::copy_of("one"));
  const size_t leader = etcd.leader();
  etcd.signal((leader + 1) % 3, SIGSTOP);
  etcd.signal((leader + 2) % 3, SIGKILL);
  env.run_for(500ms);
  EXPECT_EQ(swap_once("key", stored.revision, Bytes::copy_of("two")).outcome, SwapResult::kUnknown);
  EXPECT_EQ(get("key").revision, stored.revision);
}

TEST(EtcdStore, TriesOnlyOneOfAMembersConnectionsThatHang) {
  constexpr size_t kPooled = 12;
  Rig rig;
  rig.network.etcd = {"etcd-0"};
  const Descriptor listener = listen_on_path(rig.directory / "etcd-0:1");
  RealEnv env("test", rig.network);
  std::vector<Descriptor> connections;
  size_t hanging = 0;
  size_t requests_lost = 0;
  const auto serve = [&] {
    for (int fd = 0; (fd = ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
      connections.emplace_back(fd);
    }
    for (size_t index = 0; index < connections.size(); ++index) {
      std::array<char, 4096> request{};
      if (::recv(connections[index].get(), request.data(), request.size(), 0) <= 0) continue;
      const std::string_view reply = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
      if (index < hanging) {
        ++requests_lost;
      } else {
        ::send(connections[index].get(), reply.data(), reply.size(), MSG_NOSIGNAL);
      }
    }
  };
  size_t answers = 0;
  for (size_t call = 0; call < kPooled; ++call) {
    env.etcd().call(0, "kv/range", nlohmann::json::object(), kTestPatience,
                    [&](const auto&...) { ++answers; });
  }
  ASSERT_TRUE(run_all({&env}, [&] { return serve(), answers == kPooled; }));
  ASSERT_EQ(hanging = connections.size(), kPooled);

  // A call may run out of time on a busy machine before its second try, and then loses one more.
  size_t calls = 0;
  for (std::optional<MetaValue> found; !found && calls < kPooled; ++calls) {
    const Pending call = env.meta().get("key", [&](auto answer) { found = std::move(answer); });
    ASSERT_TRUE(run_all({&env}, [&] { return serve(), !call.waiting(); }));
  }
  EXPECT_THAT(requests_lost, testing::AllOf(testing::Gt(0), testing::Le(calls)));
}

TEST(EtcdStore, CallsShareTheHandshakesOfAMemberThatIsTooBusyForThem) {
  Rig rig(/*tls=*/true);
  rig.network.etcd = {"busy"};
  const Descriptor listener = listen_on_port(rig.route.host, rig.route.port);
  RealEnv env("test", rig.network);
  std::vector<Pending> calls(100);
  size_t silences = 0;
  const Instant began = env.now();
  for (Pending& call : calls) call = env.meta().get("key", [&](auto) { ++silences; });
  ASSERT_TRUE(run_all({&env}, [&] { return silences == calls.size(); }));
  const auto tenths = (env.now() - began) / 100ms;

  std::vector<Descriptor> connections;
  for (int fd = 0; (fd = ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
    connections.emplace_back(fd);
  }
  EXPECT_THAT(connections.size(), testing::AllOf(testing::Gt(1), testing::Le(tenths + 1)));
}

TEST(EtcdStore, GivesASlowMemberTheTimeThatItNeeds) {
  Rig rig;
  rig.network.etcd = {"etcd-0"};
  const Descriptor listener = listen_on_path(rig.directory / "etcd-0:1");
  RealEnv env("test", rig.network);
  std::list<Descriptor> connections;
  std::vector<Pending> replies;
  const auto serve = [&] {
    for (int fd = 0; (fd = ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
      connections.emplace_back(fd);
    }
    for (const Descriptor& connection : connections) {
      std::array<char, 4096> request{};
      if (::recv(connection.get(), request.data(), request.size(), 0) <= 0) continue;
      replies.push_back(env.after(1300ms, [fd = connection.get()] {
        const std::string_view reply = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
        ::send(fd, reply.data(), reply.size(), MSG_NOSIGNAL);
      }));
    }
  };
  std::optional<MetaValue> found;
  for (int calls = 0; !found && calls < 10; ++calls) {
    const Pending call = env.meta().get_latest("key", [&](auto answer) { found = answer; });
    ASSERT_TRUE(run_all({&env}, [&] { return serve(), !call.waiting(); }));
  }
  EXPECT_TRUE(found.has_value());
}

/// Rivals race to count a key up, and so write equal values. If a swap that lost were taken for a
/// win, or one that won for a loss, the wins would not add up to the count.
TEST_F(EtcdStoreTest, EveryIncrementHasOneWinnerWhileMembersPause) {
  struct Rival {
    MetaValue seen;
    Pending call;
  };
  std::list<Rival> rivals(3);
  int wins = 0;
  int doubts = 0;
  bool racing = true;
  const auto count_in = [](const MetaValue& value) { return decode<int>(value.value).value_or(0); };
  std::function<void(Rival&)> race = [&](Rival& rival) {
    if (!racing) return;
    rival.call = env.meta().swap("count", rival.seen.revision, encode(count_in(rival.seen) + 1),
                                 [&](const SwapResult& result) {
                                   wins += result.outcome == SwapResult::kSwapped ? 1 : 0;
                                   doubts += result.outcome == SwapResult::kUnknown ? 1 : 0;
                                   if (result.outcome != SwapResult::kUnknown)
                                     rival.seen = result.current;
                                   race(rival);
                                 });
  };
  for (Rival& rival : rivals) race(rival);
  for (size_t round = 0; round < 6; ++round) {
    etcd.signal(round % 3, SIGSTOP);
    const int goal = wins + 20;
    ASSERT_TRUE(env.run_until([&] { return wins >= goal; }, kTestPatience))
        << "member " << round % 3;
    etcd.signal(round % 3, SIGCONT);
    env.run_for(100ms);
  }
  racing = false;
  env.run_until([&] {
    return std::ranges::none_of(rivals, [](const Rival& one) { return one.call.waiting(); });
  });

  // A swap on a revision that never was reads the key without staleness.
  const int count = count_in(swap("count", 1, {}));
  EXPECT_GE(count, wins);
  EXPECT_LE(count, wins + doubts);
}

}  // namespace
}  // namespace halvard::shell
