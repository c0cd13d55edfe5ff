// A live state, its viewers and its query engine, on a simulated log that the test writes frames
// to.

#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "formats/early_bins.hpp"
#include "formats/summary_stream.hpp"
#include "gateway/toy.hpp"
#include "log/log_nodes.hpp"
#include "serve/live/viewer.hpp"
#include "serve/queries/queries.hpp"

namespace halvard::gateway {
namespace {

struct SimulatedGateway {
  SimulatedGateway(Env& process, const log::Roster& roster, size_t window_bytes, bool own = true)
      : env(process),
        log(log::make_client(env, roster)),
        blobs(blobs::make_client(env, roster)),
        engine(env, *log, *blobs, toy(), {own, window_bytes},
               [this](EngineStatus status) {
                 no_start = status.no_start;
                 if (!engine_is_busy) live.set_status(std::move(status));
               }),
        live(env, *log, toy(), std::bind_front(&Queries::ask, &engine),
             [](const auto& /*done*/) { return nullptr; }) {}

  /// Its news then fails to reach the live state, as from a thread that is behind.
  bool engine_is_busy = false;
  std::string no_start;
  Env& env;
  std::unique_ptr<log::Client> log;
  std::unique_ptr<blobs::Client> blobs;
  Queries engine;
  LiveState live;
};

/// Takes what a viewer is sent, unless it is stuck.
class Screen {
 public:
  Screen(SimulatedGateway& gateway, std::optional<uint64_t> after, const char* view = nullptr,
         double bytes_per_s = 1e9, std::optional<FrameMark> mark = {})
      : viewer_(gateway.env, gateway.live, Scope::everything(), {after, mark}, bytes_per_s,
                [this] { drain(); }) {
    if (view != nullptr) send(fmt::format(R"({{"type":"view","id":1,"view":{}}})", view));
    drain();
  }

  void drain() {
    while (!stuck) {
      const std::optional<Outgoing> message = viewer_.next();
      if (!message) return;
      if (message->picture_of) {
        pictures.push_back(split_picture(message->body).first);
        EXPECT_TRUE(frames.empty() || pictures.back()["seq"] <= frames.back());
        if (acknowledges) send(R"({"type":"ack","id":1})");
      } else if (const Json json = Json::parse(message->body.text()); json["type"] == "frame") {
        frames.push_back(json["seq"]);
      } else if (json["type"] == "rewound") {
        rewound_to.push_back(json["seq"]);
      } else if (json["type"] == "state") {
        state = json;
      }
    }
  }

  bool stuck = false;
  bool acknowledges = true;
  Json state;
  std::vector<uint64_t> frames;
  std::vector<uint64_t> rewound_to;
  std::vector<Json> pictures;

 private:
  void send(std::string_view message) { viewer_.receive(parse_json(message)); }

  Viewer viewer_;
};

std::vector<uint64_t> from_to(uint64_t first, uint64_t last) {
  std::vector<uint64_t> numbers(last + 1 - first);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

class LiveStateTest : public testing::Test {
 protected:
  LiveStateTest() {
    bool open = false;
    writer_ = log_->write(toy().frame_stream(), {[&open](Offset, const auto&) { open = true; },
                                                 [](Offset) {}, [] { FAIL(); }});
    EXPECT_TRUE(world_.run_until([&open] { return open; }, 5s));
  }

  SimulatedGateway& start_gateway(size_t window_bytes = 1 << 30, bool own = true) {
    return gateway_.emplace(world_.add_client("gateway-0"), logs_.roster(), window_bytes, own);
  }

  /// Complete frames, each with one event.
  void publish(size_t count, Duration gap = 100ms) {
    for (; count > 0; --count, ++seq_) {
      Commit commit = frame_commit(seq_ + 1, seq_, true);
      commit.frame.value().window.run = run_;
      commit.leap = leap_;
      if (seq_ == 0) commit.settings = toy().settings;
      writer_->append({.reach = {6 * seq_ + 6},
                       .wakes = true,
                       .head = encode(commit),
                       .body = encode(CommitBody{{counts_of(1, kToyPixels, {{seq_ % 9000, 1}})}})});
      world_.run_for(gap);
    }
    world_.run_for(1s);
  }

  /// A frame for any window, with one event in each of the first `bins` bins.
  void publish_for(uint64_t window, bool complete, uint32_t bins) {
    Commit commit = frame_commit(seq_ + 1, window, complete);
    commit.frame.value().window.run = run_;
    if (seq_++ == 0) commit.settings = toy().settings;
    std::map<uint32_t, uint64_t> counts;
    for (uint32_t bin = 0; bin < bins; ++bin) counts[bin] = 1;
    reach_ = std::max(reach_, Pulse{6 * window + 6});
    writer_->append({.reach = reach_,
                     .wakes = true,
                     .head = encode(commit),
                     .body = encode(CommitBody{{counts_of(1, kToyPixels, counts)}})});
    world_.run_for(2ms);
  }

  void append(const Commit& commit) {
    ++seq_;
    if (!commit.provisional) reach_ = std::max(reach_, commit.frame.value().window.end);
    writer_->append(
        {.reach = reach_, .wakes = true, .head = encode(commit), .body = encode(CommitBody())});
    world_.run_for(100ms);
  }

  /// By default, of every window so far.
  Answer download(LiveState& live, bool stale = false, const std::string& sum = "since:0") {
    std::optional<Answer> answer;
    const View view = parse_view(toy(), {{"histogram", "image"}, {"sum", sum}});
    const auto asking =
        live.ask({.view = view, .stale = stale}, [&answer](Answer given) { answer = given; });
    EXPECT_TRUE(world_.run_until([&answer] { return answer.has_value(); }, 5s));
    return answer.value_or(Answer());
  }

  double sent_by_the_log() {
    double bytes = 0;
    for (size_t node = 0; node < logs_.size(); ++node) {
      bytes += logs_.report(node).metrics.at("log_sent_bytes_total");
    }
    return bytes;
  }

  sim::World world_{1};
  sim::LogNodes logs_{world_};
  std::unique_ptr<log::Client> log_ = log::make_client(world_.add_client("root"), logs_.roster());
  std::unique_ptr<log::Writer> writer_;
  uint64_t seq_ = 0;
  uint64_t leap_ = 0;
  Pulse reach_;
  RunId run_ = kNoRun;
  std::optional<SimulatedGateway> gateway_;
};

constexpr const char* kSinceEver = R"({"histogram": "image", "sum": "since:0"})";

TEST_F(LiveStateTest, NoRunMayStartWhileThoseThatWaitHoldAllThatTheyMay) {
  const SimulatedGateway& gateway = start_gateway();
  const auto publish_a_run_without_the_monitor = [this] {
    Commit commit = frame_commit(seq_ + 1, seq_, false);
    Window& window = commit.frame.value().window;
    window.run = ++run_;
    window.run_begin = window.begin;
    commit.covers = {{.source = 1, .shares = {Share{0}}}};
    commit.runs = {{.id = run_, .begin = window.begin, .end = window.end}};
    if (seq_++ == 0) commit.settings = toy().settings;
    writer_->append({.reach = window.end,
                     .wakes = true,
                     .head = encode(commit),
                     .body = encode(CommitBody{{counts_of(1, kToyPixels, {{0, 1}})}})});
    world_.run_for(1ms);
  };
  constexpr size_t kMostRuns = RunTotals::kMaxPackedBytes / RunTotals::kLeastRunBytes;
  while (run_ + 1 < kMostRuns + RunTotals::kMaxUnpacked) publish_a_run_without_the_monitor();
  world_.run_for(2s);
  EXPECT_EQ(gateway.no_start, "");
  publish_a_run_without_the_monitor();
  world_.run_for(2s);
  EXPECT_THAT(gateway.no_start, testing::HasSubstr("the runs from 1 on still wait for beam, and"));
}

TEST_F(LiveStateTest, NorWhileThoseThatHaveYetToBeAuditedDo) {
  const SimulatedGateway& gateway = start_gateway();
  constexpr size_t kMostRuns = RunTotals::kMaxPackedBytes / RunTotals::kLeastRunBytes;
  for (; seq_ < kMostRuns + RunTotals::kMaxUnpacked; ++seq_) {
    Commit commit = frame_commit(seq_ + 1, seq_, true);
    Window& window = commit.frame.value().window;
    window.run = ++run_;
    window.run_begin = window.begin;
    commit.runs = {{.id = run_, .begin = window.begin, .end = window.end}};
    if (seq_ == 0) commit.settings = toy().settings;
    writer_->append({.reach = window.end,
                     .wakes = true,
                     .head = encode(commit),
                     .body = encode(CommitBody{{counts_of(1, kToyPixels, {{0, 1}})}})});
    world_.run_for(1ms);
  }
  world_.run_for(2s);
  EXPECT_THAT(gateway.no_start, testing::HasSubstr("4100 runs have yet to be audited"));
}

TEST_F(LiveStateTest, AViewerStuckForLongerThanMemoryReachesMissesNoFrame) {
  SimulatedGateway& gateway = start_gateway();
  Screen slow(gateway, 0, kSinceEver);
  const Screen prompt(gateway, 0);
  publish(5);
  slow.stuck = true;
  const uint64_t painted = gateway.live.shared_views().painted();
  publish(Feed::kKept + 1500, 1ms);
  EXPECT_EQ(prompt.frames, from_to(1, seq_));
  EXPECT_LE(gateway.live.shared_views().painted(), painted + 1);
  ASSERT_GT(gateway.live.feed().recent().front().seq, 1000);

  slow.stuck = false;
  slow.drain();
  publish(1);
  EXPECT_EQ(slow.frames, from_to(1, seq_));
  EXPECT_LT(slow.pictures.size(), 12);
  EXPECT_EQ(slow.pictures.back()["total"], seq_);
}

TEST_F(LiveStateTest, ViewersThatResumeAndNeverReadKeepNoOtherWaiting) {
  SimulatedGateway& gateway = start_gateway();
  publish(Feed::kKept + 200, 1ms);
  std::deque<Screen> stuck;
  while (stuck.size() < 70) stuck.emplace_back(gateway, 1).stuck = true;
  world_.run_for(1s);
  const Screen next(gateway, 1);
  world_.run_for(1s);
  EXPECT_EQ(next.frames, from_to(2, seq_));
  // Those that have lost their readers miss nothing either.
  for (Screen& screen : stuck) {
    screen.stuck = false;
    screen.drain();
  }
  world_.run_for(3s);
  for (const Screen& screen : stuck) EXPECT_EQ(screen.frames, from_to(2, seq_));
}

TEST_F(LiveStateTest, AnotherInstrumentsGatewayReadsBinsOnlyWhileItIsAskedForPictures) {
  SimulatedGateway& gateway = start_gateway(1 << 30, false);
  const Screen summaries(gateway, 0);
  const auto bytes_of_a_frame = [this] {
    const double before = sent_by_the_log();
    for (int frame = 0; frame < 50; ++frame) publish_for(seq_, true, 9000);
    world_.run_for(100ms);
    return (sent_by_the_log() - before) / 50;
  };
  const double unwatched = bytes_of_a_frame();
  EXPECT_FALSE(gateway.live.state(Scope::everything())["behind"]);
  EXPECT_EQ(split_picture(download(gateway.live).body).first["total"], 50 * 9000);
  {
    const Screen screen(gateway, std::nullopt, kSinceEver);
    world_.run_for(2 * kLongLinger);
    EXPECT_GT(bytes_of_a_frame(), unwatched + 1000);
    EXPECT_EQ(screen.pictures.back()["total"], 100 * 9000);
  }
  world_.run_for(kLongLinger + 1s);
  EXPECT_LT(bytes_of_a_frame(), 1.1 * unwatched);
  EXPECT_EQ(split_picture(download(gateway.live).body).first["total"], 150 * 9000);
  EXPECT_EQ(summaries.frames, from_to(1, seq_));
}

TEST_F(LiveStateTest, PastWindowsThatAreAskedForInTurnAreReadOnce) {
  constexpr uint64_t kWindows = 300;
  for (uint64_t window = 0; window < kWindows; ++window) publish_for(window, true, 9000 - window);
  const double before = sent_by_the_log();
  SimulatedGateway& gateway = start_gateway(1);
  world_.run_for(1s);
  const double once = sent_by_the_log() - before;
  for (uint64_t request = 0; request < 4 * kWindows; ++request) {
    const uint64_t window = request / 4;
    const std::string sum = fmt::format("pulses:{}-{}", 6 * window, 6 * window + 5);
    ASSERT_EQ(split_picture(download(gateway.live, true, sum).body).first["total"], 9000 - window);
  }
  EXPECT_LT(sent_by_the_log() - before - once, 1.5 * once);
}

TEST_F(LiveStateTest, ANewGatewayShowsNoOldFrameAsLiveAndNoPictureFromItsReplay) {
  publish(200, 1ms);
  SimulatedGateway& gateway = start_gateway();
  const Screen screen(gateway, std::nullopt, kSinceEver);
  world_.run_for(900ms);
  EXPECT_FALSE(gateway.live.feed().live());
  publish(3);
  EXPECT_EQ(screen.frames, from_to(201, 203));
  ASSERT_FALSE(screen.pictures.empty());
  EXPECT_EQ(screen.pictures.front()["total"], 200);
}

TEST_F(LiveStateTest, AfterAFullStopNothingIsAnsweredUntilTheNewestFrameIsFound) {
  publish(10);
  // The nodes' saved commit points trail these frames.
  for (int window = 10; window < 15; ++window) publish_for(window, true, 1);
  world_.run_for(20ms);
  writer_.reset();
  for (const Address& node : logs_.roster().logs) world_.kill(node, true);
  SimulatedGateway& gateway = start_gateway();
  const Screen screen(gateway, std::nullopt, kSinceEver);
  EXPECT_EQ(download(gateway.live).status, Status::kUnavailable);
  world_.heal();
  int refusals = 0;
  Answer answer;
  while ((answer = download(gateway.live)).status != Status::kOk) ASSERT_LT(++refusals, 12);
  EXPECT_GT(refusals, 0);
  EXPECT_EQ(split_picture(answer.body).first["total"], 15);
  world_.run_for(1s);
  ASSERT_EQ(screen.pictures.size(), 1);
  EXPECT_EQ(screen.pictures.front()["total"], 15);
}

TEST_F(LiveStateTest, BinsFromARootArePaintedOnceTheirSummaryHasCommitted) {
  publish(40);
  std::unique_ptr<Link> to_gateway;
  world_.add_client(toy().name + "/root-0").listen([&](std::unique_ptr<Link> link) {
    to_gateway = std::move(link);
  });
  const Screen screen(start_gateway(), 40, R"({"histogram":"image","sum":"window"})");
  bool open = false;
  const auto summaries =
      log_->write(summary_stream(toy()), {[&open](Offset, const auto&) { open = true; }});
  ASSERT_TRUE(world_.run_until([&open] { return open; }, 5s));
  world_.run_for(1s);
  const auto head_of = [](uint64_t at) {
    return SummaryHead{Offset{at}, Pulse{6 * at + 6}, encode(frame_commit(at + 1, at, true))};
  };
  const auto summarise = [&](uint64_t at) {
    summaries->append({.reach = head_of(at).published, .wakes = true, .head = encode(head_of(at))});
    world_.run_for(20ms);
  };
  to_gateway->send(
      EarlyBins{head_of(40), encode(CommitBody{{counts_of(1, kToyPixels, {{5, 7}})}})});
  world_.run_for(100ms);
  EXPECT_EQ(screen.pictures.back()["seq"], 40);
  summarise(40);
  EXPECT_EQ(screen.pictures.back()["total"], 7);
  // This sum is read from the log, which lacks the last frame.
  EXPECT_EQ(split_picture(download(gateway_->live, false).body).first["total"], 47);

  summarise(41);
  EXPECT_FALSE(screen.state["behind"]);
  world_.run_for(100ms);
  EXPECT_TRUE(screen.state["behind"]);
}

TEST_F(LiveStateTest, AFrameIsShownBeforeItsBinsAndOnlyAFreshPictureWaitsForThem) {
  publish(4);
  append({.provisional = true, .retired = RunSummary{.plan = {.id = 3}, .totals_at = Offset{}}});
  const Screen screen(start_gateway(), 5);
  bool open = false;
  const auto summaries =
      log_->write(summary_stream(toy()), {[&open](Offset, const auto&) { open = true; }});
  ASSERT_TRUE(world_.run_until([&open] { return open; }, 5s));
  const SummaryHead head{Offset{5}, Pulse{36}, encode(frame_commit(6, 5, true))};
  summaries->append({.reach = head.published, .wakes = true, .head = encode(head)});
  world_.run_for(20ms);
  EXPECT_EQ(screen.frames, from_to(6, 6));
  EXPECT_EQ(download(gateway_->live, true).seq, 5);

  // This gateway has never seen the frame's number in the frame stream.
  SimulatedGateway other(world_.add_client("gateway-1"), logs_.roster(), 1 << 30);
  std::optional<Answer> answer;
  const auto asking = other.live.ask({.view = parse_view(toy(), Json::parse(kSinceEver))},
                                     [&answer](Answer given) { answer = given; });
  std::optional<Status> of_run;
  const auto asking_run =
      other.live.ask({.run = 3}, [&of_run](const Answer& given) { of_run = given.status; });
  world_.run_for(3s);
  EXPECT_EQ(of_run, Status::kOk);
  // The bins may be lost, and then only an operator ends the wait.
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->status, Status::kUnavailable);
  EXPECT_THAT(std::exchange(answer, {})->body.text(), testing::HasSubstr("are not saved yet"));

  const auto again = other.live.ask({.view = parse_view(toy(), Json::parse(kSinceEver))},
                                    [&answer](Answer given) { answer = given; });
  world_.run_for(1s);
  EXPECT_FALSE(answer);
  publish(2);
  ASSERT_TRUE(answer);
  EXPECT_EQ(split_picture(answer->body).first["total"], 5);
  EXPECT_EQ(screen.frames, from_to(6, 7));
}

TEST_F(LiveStateTest, AGatewayThatIsCutOffGivesAnOldAnswerOnlyIfThatWillDo) {
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  world_.cut("*", "gateway-0");
  publish(3);
  const Answer refusal = download(gateway.live);
  EXPECT_EQ(refusal.status, Status::kUnavailable);
  EXPECT_THAT(refusal.body.text(), testing::HasSubstr("which frame of toy is the newest"));
  EXPECT_EQ(download(gateway.live, true).seq, 5);
}

TEST_F(LiveStateTest, AGatewayThatGetsFramesFromItsOnlyLogNodeRefusesInTime) {
  SimulatedGateway& gateway = start_gateway();
  publish(1);
  for (const size_t node : {0, 1}) world_.cut(logs_.address(node), "gateway-0");
  publish(4);
  std::optional<Status> status;
  publish_for(5, true, 1);
  ASSERT_TRUE(world_.run_until([&gateway] { return gateway.live.feed().live(); }, 1s));
  const auto asking =
      gateway.live.ask({.run = 1}, [&status](const Answer& answer) { status = answer.status; });
  for (uint64_t window = 6; window < 36; ++window) {
    publish_for(window, true, 1);
    world_.run_for(100ms);
  }
  EXPECT_TRUE(gateway.live.feed().live());
  EXPECT_EQ(status, Status::kUnavailable);
}

TEST_F(LiveStateTest, TheOverviewHasNoRatesWhileOnlySkippedIdsCome) {
  SimulatedGateway& gateway = start_gateway();
  world_.run_for(1s);
  Commit beam = frame_commit(1, 0, true);
  beam.frame.value().window.pulses = {{.pulse = {0}, .charge_uah = 1}};
  append(beam);
  EXPECT_GT(gateway.live.overview(Scope::everything())["beam_ua"], 0);
  world_.run_for(2s);
  Commit skipped = frame_commit(2, 1, true);
  skipped.frame.value().window.pulses.clear();
  append(skipped);
  const Json overview = gateway.live.overview(Scope::everything());
  EXPECT_EQ(overview["live"], true);
  EXPECT_EQ(overview["beam_ua"], 0);
}

TEST_F(LiveStateTest, NoListOfRunsIsGivenWithoutTheCatalogue) {
  publish(1);
  SimulatedGateway& gateway = start_gateway();
  std::optional<Answer> list;
  const auto asking = gateway.live.ask({}, [&list](Answer answer) { list = std::move(answer); });
  world_.run_for(30s);
  EXPECT_THAT(list.value_or(Answer()).body.text(), testing::HasSubstr("past runs are not known"));
}

TEST_F(LiveStateTest, AGatewayThatWakesCatchesUpBeforeItAnswers) {
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  world_.set_paused("gateway-0", true);
  publish(5);
  world_.set_paused(logs_.address(0), true);
  world_.after(1ms, [this] { world_.set_paused("gateway-0", false); });
  EXPECT_EQ(download(gateway.live).seq, 10);
}

/// The gateway wakes with its summaries at hand, and with bins that it has yet to add up.
class WakingGatewayTest : public LiveStateTest {
 protected:
  WakingGatewayTest() {
    start_gateway();
    run_ = 1;
    publish(5);
    world_.set_paused("gateway-0", true);
    for (uint64_t window = 5; window < 300; ++window) publish_for(window, true, 9000);
    world_.run_for(100ms);
    world_.set_paused("gateway-0", false);
    gateway_.value().engine_is_busy = true;
    world_.after(100ms, [this] { gateway_.value().engine_is_busy = false; });
  }

  static constexpr int kPulses = 6 * 300;
};

TEST_F(WakingGatewayTest, AConfirmedStateHasEveryFrameInItsRunsTotals) {
  LiveState& live = gateway_.value().live;
  Json state;
  const auto take = [&](const std::string& doubt) {
    state = doubt.empty() ? live.state(Scope::everything()) : Json(doubt);
  };
  const auto confirming = live.confirm(false, take, LiveState::Awaited::kRuns);
  world_.run_for(2s);
  ASSERT_TRUE(state.is_object()) << state;
  EXPECT_EQ(state["run"]["exposure"]["pulses"], kPulses);
}

TEST_F(WakingGatewayTest, SoHasANewViewersFirstState) {
  const Screen screen(gateway_.value(), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return !screen.state.is_null(); }, 2s));
  EXPECT_EQ(screen.state["run"]["exposure"]["pulses"], kPulses);
}

TEST_F(LiveStateTest, ANewViewersFirstStateIsStaleIfTheLogCannotConfirmIt) {
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  world_.cut("*", "gateway-0");
  const Screen screen(gateway, std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return !screen.state.is_null(); }, 2s));
  EXPECT_EQ(screen.state.value("stale", false), true);
}

TEST_F(LiveStateTest, AFinishedRunIsAnsweredForWithoutTheLog) {
  SimulatedGateway& gateway = start_gateway();
  const Commit commit{.retired = RunSummary{.plan = {.id = 3}, .totals_at = Offset{}}};
  writer_->append({.wakes = true, .head = encode(commit), .body = encode(CommitBody())});
  world_.run_for(1s);
  for (const Address& node : logs_.roster().logs) world_.kill(node);
  std::map<RunId, Status> statuses;
  std::vector<std::shared_ptr<void>> asking;
  for (const RunId run : {3, 4}) {
    asking.push_back(gateway.live.ask(
        {.run = run}, [&statuses, run](const Answer& answer) { statuses[run] = answer.status; }));
  }
  world_.run_for(1s);
  EXPECT_THAT(statuses, testing::ElementsAre(testing::Pair(3, Status::kOk),
                                             testing::Pair(4, Status::kUnavailable)));
}

TEST_F(LiveStateTest, ALargeStateFollowsItsRunsTotals) {
  Settings settings = toy().settings;
  settings.version += 1;
  for (uint32_t id = 1000; id < 4000; id += 2) settings.mask.push_back({id, id});
  SimulatedGateway& gateway = start_gateway();
  const Screen screen(gateway, std::nullopt, nullptr, kPictureBytesPerSecond);
  for (uint64_t window = 0; window < 50; ++window) {
    Commit commit = frame_commit(window + 1, window, true);
    commit.frame.value().window.run = 1;
    if (window == 0) commit.settings = settings;
    append(commit);
  }
  ASSERT_GT(to_text(screen.state).size(), 8 << 10);
  EXPECT_GE(screen.state["run"]["exposure"]["pulses"], 6 * 44);
}

constexpr const char* kCorner =
    R"({"histogram": "image", "region": {"bank": "wide", "rectangle": [0, 0, 5, 1]}})";
constexpr const char* kCornersHistory = R"({"histogram": "image", "windows": 18000,
    "region": {"bank": "wide", "rectangle": [0, 0, 5, 1]}})";

TEST_F(LiveStateTest, ARegionIsCountedWhileItsViewerIsBusy) {
  SimulatedGateway& gateway = start_gateway();
  publish(1);
  Screen busy(gateway, std::nullopt, kCorner);
  busy.acknowledges = false;
  publish(100);
  ASSERT_EQ(busy.pictures.size(), 2);
  const Screen history(gateway, std::nullopt, kCornersHistory);
  world_.run_for(1s);
  EXPECT_EQ(history.pictures.at(0)["windows"].size(), 101);
}

/// The corner's windows that begin in these pulses.
std::string corner_in(uint64_t first, uint64_t last) {
  Json view = Json::parse(kCornersHistory);
  view["sum"] = fmt::format("pulses:{}-{}", first, last);
  return view.dump();
}

TEST_F(LiveStateTest, ARegionHasTheWindowsOfALongOutage) {
  SimulatedGateway& gateway = start_gateway();
  publish(1);
  {
    const Screen cut_off(gateway, std::nullopt, kCorner);
    world_.run_for(1s);
    ASSERT_FALSE(cut_off.pictures.empty());
  }
  publish(100);
  world_.run_for(70s);
  const Screen history(gateway, std::nullopt, corner_in(0, 605).c_str());
  world_.run_for(1s);
  const Json& windows = history.pictures.at(0)["windows"];
  ASSERT_EQ(windows.size(), 101);
  for (size_t window = 0; window < windows.size(); ++window) {
    EXPECT_EQ(windows[window]["first_pulse"], 6 * window);
    EXPECT_EQ(windows[window]["counts"], window < 5 ? 1 : 0);
  }
}

TEST_F(LiveStateTest, ARegionsPastWindowsHaveTheirCorrectionsFromBeforeAndAfterTheyAreRead) {
  for (uint64_t window = 0; window < 700; ++window) publish_for(window, false, 1);
  for (uint64_t window = 0; window < 15; ++window) publish_for(window, true, 9);
  SimulatedGateway& gateway = start_gateway();
  world_.run_for(1s);
  const Screen screen(gateway, std::nullopt, corner_in(60, 119).c_str());
  const auto counts = [&] {
    world_.run_for(2s);
    std::map<uint64_t, uint64_t> by_pulse;
    for (const Json& window : screen.pictures.at(screen.pictures.size() - 1)["windows"]) {
      EXPECT_EQ(window["complete"], window["counts"] == 6);
      by_pulse[window["first_pulse"]] = window["counts"];
    }
    const auto values = by_pulse | std::views::values;
    return std::vector(values.begin(), values.end());
  };
  EXPECT_THAT(counts(), testing::ElementsAre(6, 6, 6, 6, 6, 1, 1, 1, 1, 1));
  for (uint64_t window = 15; window < 30; ++window) publish_for(window, true, 9);
  EXPECT_EQ(counts(), std::vector<uint64_t>(10, 6));
}

TEST_F(LiveStateTest, ARegionsWindowIsCorrectedAfterItHasLeftMemory) {
  SimulatedGateway& gateway = start_gateway();
  publish_for(0, true, 0);
  const Screen screen(gateway, std::nullopt, kCorner);
  world_.run_for(1s);
  constexpr uint64_t kWindows = 700;
  for (uint64_t window = 1; window < kWindows; ++window) publish_for(window, false, 1);
  for (uint64_t window = 1; window < kWindows; ++window) publish_for(window, true, 9);
  world_.run_for(1s);
  const Screen history(gateway, std::nullopt, kCornersHistory);
  world_.run_for(1s);
  const Json& windows = history.pictures.at(0)["windows"];
  ASSERT_EQ(windows.size(), kWindows);
  for (size_t window = 1; window < kWindows; ++window) {
    ASSERT_EQ(windows[window]["counts"], 6) << window;
    ASSERT_EQ(windows[window]["complete"], true);
  }
}

TEST_F(LiveStateTest, LargeFramesAreHeldAndReadBackByTheirBytes) {
  SimulatedGateway& gateway = start_gateway();
  constexpr uint64_t kWindows = 80;
  for (uint64_t window = 0; window < kWindows; ++window) {
    Commit commit = frame_commit(window + 1, window, true);
    commit.frame.value().missing.assign(1, std::string(size_t{1} << 20, 'x'));
    append(commit);
  }
  size_t bytes = 0;
  for (const Feed::Summary& held : gateway.live.feed().recent()) bytes += held.json.size();
  EXPECT_LE(bytes, size_t{64} << 20);
  const Screen screen(gateway, 0);
  world_.run_for(5s);
  EXPECT_EQ(screen.frames, from_to(1, kWindows));
}

TEST_F(LiveStateTest, AGatewayThatIsBehindTheViewerShowsItNothing) {
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  world_.cut("*", "gateway-0");
  publish(3);
  const Screen ahead(gateway, 8, kSinceEver);
  const Screen other(gateway, std::nullopt, kSinceEver);
  world_.run_for(2s);
  EXPECT_THAT(ahead.pictures, testing::IsEmpty());
  EXPECT_EQ(other.pictures.size(), 1);
  world_.heal();
  world_.run_for(2s);
  publish(1);
  EXPECT_THAT(ahead.rewound_to, testing::IsEmpty());
  EXPECT_EQ(ahead.frames, from_to(9, 9));
  EXPECT_EQ(ahead.pictures.at(0)["total"], 8);
}

TEST_F(LiveStateTest, AViewerThatIsPastTheEndOfTheLogIsToldAndCarriesOn) {
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  const Screen restored(gateway, 80, kSinceEver);
  world_.run_for(100ms);
  publish(2);
  EXPECT_EQ(restored.rewound_to, from_to(5, 5));
  EXPECT_EQ(restored.frames, from_to(6, 7));
  EXPECT_EQ(restored.pictures.back()["total"], 7);
}

TEST_F(LiveStateTest, AViewerWithAFrameOfAnotherHistoryIsToldThoughItsNumberHasRecurred) {
  publish(5);
  SimulatedGateway& gateway = start_gateway();
  publish(5);
  // The gateway has to read the first from the log.
  for (const uint64_t seq : {2, 8}) {
    Commit seen = frame_commit(seq, seq - 1, true);
    const Screen same(gateway, seq, kSinceEver, 1e9, FrameMark::of(Offset{seq - 1}, seen));
    ++seen.frame.value().stamps.gathered_ns;
    const Screen other(gateway, seq, kSinceEver, 1e9, FrameMark::of(Offset{seq - 1}, seen));
    world_.run_for(1s);
    EXPECT_THAT(same.rewound_to, testing::IsEmpty());
    EXPECT_EQ(same.frames, from_to(seq + 1, 10));
    EXPECT_EQ(other.rewound_to, from_to(10, 10));
    EXPECT_THAT(other.frames, testing::IsEmpty());
  }
}

TEST_F(LiveStateTest, AViewerResumesAcrossLeapsAndIsToldOfANumberThatTheyLeftOut) {
  constexpr uint64_t kLeap = 10 * FrameNumbers::kRunUp;
  std::vector<uint64_t> numbers;
  for (leap_ = 0; leap_ <= 3 * kLeap; leap_ += kLeap) {
    std::ranges::copy(from_to(leap_ + seq_ + 1, leap_ + seq_ + 7), std::back_inserter(numbers));
    publish(7);
  }
  const auto resumed = [&](uint64_t after) {
    gateway_.reset();
    SimulatedGateway& gateway = gateway_.emplace(
        world_.add_client(fmt::format("gateway-{}", after)), logs_.roster(), size_t{1} << 30);
    const Screen screen(gateway, after, kSinceEver);
    world_.run_for(2s);
    EXPECT_EQ(screen.pictures.at(screen.pictures.size() - 1)["seq"], numbers.back());
    return std::pair(screen.frames, screen.rewound_to);
  };
  using Numbers = std::vector<uint64_t>;
  for (auto next = numbers.begin() + 1; next != numbers.end(); ++next) {
    EXPECT_EQ(resumed(next[-1]), std::pair(Numbers(next, numbers.end()), Numbers()));
  }
  EXPECT_EQ(resumed(numbers[14] - 50),
            std::pair(Numbers(numbers.begin() + 14, numbers.end()), Numbers()));
  for (const auto& [last, undone] : {std::pair(6, 1U), {13, 3U}, {20, 500'000U}}) {
    EXPECT_EQ(
        resumed(numbers[last] + undone),
        std::pair(Numbers(numbers.begin() + last + 1, numbers.end()), Numbers{numbers[last]}));
  }
}

/// Where a viewer that saw `seq` goes on, among 55 commits whose numbers leap at every tenth.
uint64_t place_found(uint64_t seq, uint64_t lost_after, uint64_t last_lost) {
  const auto number_of = [](uint64_t place) { return place + place / 10 * 1'000'000; };
  const log::Ranges lost{{Offset{lost_after}, Offset{last_lost}}};
  FrameNumbers numbers;
  const auto note = [&](uint64_t place) {
    Commit commit{.leap = number_of(place) - place};
    if (place % 10 == 0) commit.earlier_leap = number_of(place - 1) - (place - 1);
    numbers.note(Offset{place - 1}, commit);
  };
  note(55);
  FrameNumbers::Finding found;
  while (std::holds_alternative<Offset>(found = numbers.find(number_of(seq), lost))) {
    const uint64_t read = std::get<Offset>(found).value + 1;
    if (read > lost_after && read <= last_lost) throw std::logic_error("it read a lost commit");
    note(read);
  }
  return std::get<Numbered>(found).seq;
}

TEST(FrameNumbers, FindEveryNumberBesideLostCommits) {
  for (uint64_t seq = 0; seq <= 55; ++seq) {
    // From the last frame before the loss, a viewer runs into it.
    EXPECT_EQ(place_found(seq, 15, 33), seq > 15 && seq < 30 ? 15 : seq);
  }
}

TEST(FrameNumbers, FindTheLastLostCommitThoughALeapFollowsIt) {
  EXPECT_EQ(place_found(28, 25, 28), 28);
  EXPECT_EQ(place_found(29, 25, 29), 29);
  EXPECT_EQ(place_found(39, 25, 39), 39);
  // One that has missed a frame still runs into the loss.
  EXPECT_EQ(place_found(28, 25, 29), 28);
}

TEST_F(LiveStateTest, ASharedViewIsPaintedOnceAndANewViewerGetsItAtOnce) {
  SimulatedGateway& gateway = start_gateway();
  publish(1);
  std::deque<Screen> screens;
  while (screens.size() < 20) screens.emplace_back(gateway, std::nullopt, kSinceEver);
  publish(10);
  EXPECT_LE(gateway.live.shared_views().painted(), 11);
  for (const Screen& screen : screens) EXPECT_EQ(screen.pictures.back()["total"], 11);
  EXPECT_EQ(Screen(gateway, std::nullopt, kSinceEver).pictures.at(0)["total"], 11);
  screens.clear();
  EXPECT_EQ(gateway.live.shared_views().views(), 0);
}

TEST_F(LiveStateTest, SumsFromBeforeMemoryComeFromTheLogEvenPastTheLimitOnReplays) {
  SimulatedGateway& gateway = start_gateway(1);
  publish(50);
  std::deque<Screen> screens;
  for (uint64_t window = 0; window < 3 * kMaxReplays; ++window) {
    const std::string sum = window % 2 == 0 ? fmt::format("since:{}", 6 * window)
                                            : fmt::format("pulses:{}-119", 6 * window);
    screens.emplace_back(gateway, std::nullopt,
                         to_text({{"histogram", "image"}, {"sum", sum}}).c_str());
  }
  const Screen sliding(gateway, std::nullopt, R"({"histogram": "image", "sum": "last:5"})");
  publish(10, 2ms);
  for (uint64_t window = 0; window < screens.size(); ++window) {
    const uint64_t expected = (window % 2 == 0 ? 60 : 20) - window;
    ASSERT_FALSE(screens[window].pictures.empty());
    EXPECT_EQ(screens[window].pictures.back()["total"], expected);
    EXPECT_EQ(screens[window].pictures.back()["exposure"]["pulses"], 6 * expected);
  }
  EXPECT_EQ(sliding.pictures.back()["total"], 1);
  EXPECT_EQ(sliding.pictures.back()["exposure"]["pulses"], 6);
}

TEST_F(LiveStateTest, AWindowOfALongOutageIsSummedWithoutReadingTheWholeOutage) {
  constexpr uint64_t kWindows = 2500;
  SimulatedGateway& gateway = start_gateway(1);
  for (uint64_t window = 0; window < kWindows; ++window) {
    publish_for(window, false, 9000);
    if (window == 9) publish_for(5, false, 200);
  }
  for (uint64_t window = 0; window < 100; ++window) publish_for(window, window != 7, 30);
  world_.run_for(1s);
  const double everything = sent_by_the_log();
  const Screen corrected(gateway, std::nullopt, R"({"histogram": "image", "sum": "pulses:24-35"})");
  world_.run_for(1s);
  EXPECT_LT(sent_by_the_log() - everything, everything / 2) << everything;
  ASSERT_EQ(corrected.pictures.size(), 1);
  EXPECT_EQ(corrected.pictures.back()["total"], 2 * 9030 + 200);
  EXPECT_EQ(corrected.pictures.back()["complete"], true);

  const Screen open(gateway, std::nullopt, R"({"histogram": "image", "sum": "pulses:42-47"})");
  world_.run_for(1s);
  publish_for(7, true, 4);
  world_.run_for(1s);
  ASSERT_EQ(open.pictures.size(), 2);
  EXPECT_EQ(open.pictures.front()["total"], 9030);
  EXPECT_EQ(open.pictures.back()["total"], 9034);
}

TEST_F(LiveStateTest, FewWindowsAreHeldUntilALongSumReadsThemBack) {
  SimulatedGateway& gateway = start_gateway();
  const auto held = [&gateway] {
    std::map<std::string, double> metrics;
    gateway.live.add_metrics(metrics);
    return metrics["gateway_window_bytes"];
  };
  publish(RecentWindows::kLeast);
  const double least = held();
  publish(200);
  EXPECT_EQ(held(), least);
  {
    const Screen screen(gateway, std::nullopt, R"({"histogram": "image", "sum": "last:10"})");
    // Frames go on while it reads.
    publish(50, 1ms);
    ASSERT_FALSE(screen.pictures.empty());
    for (const Json& picture : screen.pictures) {
      EXPECT_EQ(picture["total"], 100);
      EXPECT_EQ(picture["first_pulse"], 6 * (picture["seq"].get<uint64_t>() - 100));
    }
    EXPECT_GE(held(), 5 * least);
  }
  publish(30, 10s);
  EXPECT_EQ(held(), least);
}

TEST_F(LiveStateTest, ARunsPicturesHoldItsFramesAndNoOthers) {
  SimulatedGateway& gateway = start_gateway();
  publish(3);
  run_ = 1;
  publish(2);
  Screen screen(gateway, std::nullopt, R"({"histogram": "image", "sum": "run:1"})");
  publish(4);
  // A commit that is not a frame.
  screen.stuck = true;
  writer_->append({.reach = {6 * seq_++}, .head = encode(Commit()), .body = encode(CommitBody())});
  publish(1);
  screen.stuck = false;
  publish(3);
  run_ = 2;
  publish(4);
  for (const Json& picture : screen.pictures) {
    EXPECT_EQ(6 * picture["total"].get<uint64_t>(), picture["exposure"]["pulses"]);
  }
  ASSERT_GE(screen.pictures.size(), 8);
  EXPECT_EQ(screen.pictures.back()["total"], 10);
}

TEST_F(LiveStateTest, ARunningRunHasNoLateEventsOnlyIfTheCatalogueSaysSo) {
  SimulatedGateway& gateway = start_gateway();
  run_ = 1;
  publish(3);
  const auto late_part = [&] {
    std::optional<Answer> answer;
    const auto asking = gateway.engine.ask({.run = 1}, [&answer](Answer given) { answer = given; });
    EXPECT_TRUE(world_.run_until([&answer] { return answer.has_value(); }, 5s));
    return Json::parse(answer.value().body.text()).at("late");
  };
  EXPECT_EQ(late_part()["events"], 0);
  world_.cut("gateway-0", "*");
  EXPECT_TRUE(late_part().is_null());
}

TEST_F(LiveStateTest, FramesThatOnlyGuessAtAWindowAreNotLive) {
  LiveState& live = start_gateway().live;
  publish(5);
  publish_for(5, true, 1);
  world_.run_for(100ms);
  EXPECT_TRUE(live.state(Scope::everything())["live"]);
  for (int guesses = 0; guesses < 15; ++guesses) {
    Commit guess = frame_commit(seq_ + 1, 6, false);
    guess.provisional = true;
    append(guess);
  }
  for (const Json& told : {live.state(Scope::everything()), live.overview(Scope::everything())}) {
    EXPECT_FALSE(told["live"]);
    EXPECT_EQ(told["problems"], Json::array({explain_overdue_pulses()}));
  }
  EXPECT_EQ(live.overview(Scope::everything())["beam_ua"], 0);
  append(frame_commit(seq_ + 1, 6, true));
  EXPECT_TRUE(live.state(Scope::everything())["live"]);
  EXPECT_TRUE(live.state(Scope::everything())["problems"].empty());
}

TEST_F(LiveStateTest, ARunThatCannotFinishStaysInTheStateWithWhatItLacks) {
  LiveState& live = start_gateway().live;
  publish(1);
  for (uint64_t window = 1; window < 15; ++window) {
    Commit commit = frame_commit(seq_ + 1, window, false);
    commit.frame.value().missing = {"banks"};
    if (window == 1) commit.runs = {{.id = 1, .begin = {6}, .end = Pulse{12}}};
    append(commit);
    EXPECT_EQ(live.state(Scope::everything())["problems"].empty(), window <= 10) << window;
  }
  EXPECT_TRUE(live.state(Scope::everything())["live"]);
  EXPECT_EQ(live.state(Scope::everything())["run"]["state"], "stopping");
  EXPECT_EQ(live.state(Scope::everything())["problems"],
            Json::array({explain_missing({"banks"}, {})}));
}

TEST_F(LiveStateTest, PicturesAreSkippedToStayWithinTheViewersRate) {
  const Screen screen(start_gateway(), 0, kSinceEver, 2.0 * kToyPixels);
  publish(100);
  EXPECT_EQ(screen.frames, from_to(1, 100));
  EXPECT_THAT(screen.pictures.size(), testing::AllOf(testing::Ge(18), testing::Le(24)));
}

TEST_F(LiveStateTest, AViewerAtItsRateIsSentTheNewestPictureAndNotOneThatWaited) {
  const Screen screen(start_gateway(), 0, kSinceEver, 2.0 * kToyPixels);
  std::vector<uint64_t> frames_behind;
  std::function<void()> look = [&] {
    if (frames_behind.size() < screen.pictures.size())
      frames_behind.push_back(screen.frames.back() - screen.pictures.back()["seq"].get<uint64_t>());
    if (screen.frames.size() < 50) world_.after(1ms, look);
  };
  publish(1);
  look();
  publish(50);
  EXPECT_GT(frames_behind.size(), 8);
  EXPECT_THAT(frames_behind, testing::Each(testing::Le(1)));
}

}  // namespace
}  // namespace halvard::gateway
