#include "ops/bench/audience.hpp"

#include <fmt/os.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <atomic>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "ops/bench/records.hpp"
#include "platform/real_env.hpp"
#include "sdk/client/api.hpp"
#include "sdk/client/viewer.hpp"

namespace halvard::bench {
namespace {

using nlohmann::json;

constexpr size_t kViewersPerThread = 20;
constexpr Duration kRunPoll = 25ms;
/// A run's end can be brought forward.
constexpr Duration kSlowRunPoll = 2s;

enum class Habit : uint8_t { kPrompt, kSlow, kStuck };

Habit habit_of(size_t viewer) {
  if (viewer % 25 == 24) return Habit::kStuck;
  return viewer % 10 == 7 ? Habit::kSlow : Habit::kPrompt;
}

/// An image and a spectrum, as on the page. The lengths of the cycles have no common factor.
std::vector<std::string> views_of(const Instrument& instrument, size_t viewer) {
  static const std::array<std::string, 3> sums = {"last:1", "run", "window"};
  std::vector<std::string> views;
  for (const bool image : {true, false}) {
    const auto& all = instrument.settings.histograms;
    const auto spec = std::ranges::find(all, !image, [](const auto& one) { return !!one.axis; });
    if (spec == all.end()) continue;
    json view = {{"histogram", spec->name}, {"sum", sums[viewer % sums.size()]}};
    if (!image) {
      view.update({{"rows", 1}, {"columns", 1000 + (viewer % 4 * 300)}});
    } else if (viewer % 5 == 4) {
      const Bank& bank = instrument.banks[viewer / 5 % instrument.banks.size()];
      view.update({{"bank", bank.name}, {"columns", 256}, {"rows", 256}, {"coarse", true}});
    } else {
      const size_t cells = viewer % 2 == 0 ? 128 : 64;
      view.update({{"columns", cells}, {"rows", cells}, {"coarse", true}});
    }
    views.push_back(view.dump());
  }
  return views;
}

/// What the viewers' threads tell the main one.
struct Shared {
  std::atomic<size_t> connected = 0;
  std::atomic<RunId> run = kNoRun;
  /// The latest in any frame.
  std::atomic<uint64_t> last_pulse = 0;
  std::mutex mutex;
  std::map<uint64_t, std::string> frames;
  std::string refusal;
};

class Spectator {
 public:
  Spectator(shell::RealEnv& env, client::ViewerOptions options, Habit habit, Shared& shared)
      : env_(env), habit_(habit), shared_(shared), log_{.prompt = habit == Habit::kPrompt} {
    viewer_ = client::make_viewer(
        env.io(), std::move(options),
        {.on_frame = [this](uint64_t seq, std::string_view frame) { take(seq, frame); },
         .on_picture =
             [this](uint32_t view, uint64_t seq, std::string_view) {
               ++log_.pictures;
               if (view == 0) log_.picture_arrivals.emplace_back(seq, env_.wall_ns());
             },
         .on_state =
             [this](std::string_view) {
               if (!std::exchange(connected_, true)) ++shared_.connected;
             },
         .on_error =
             [this](const std::string& cause, bool fatal) {
               const std::scoped_lock lock(shared_.mutex);
               if (fatal) shared_.refusal = cause;
             }});
  }

  const ViewerLog& log() const { return log_; }

 private:
  void take(uint64_t seq, std::string_view frame) {
    log_.arrivals.emplace_back(seq, env_.wall_ns());
    if (log_.arrivals.size() == 10 && habit_ != Habit::kPrompt) {
      timer_ = env_.after(0s, [this] { set_reading(false); });
    }
    const std::scoped_lock lock(shared_.mutex);
    if (!shared_.frames.try_emplace(seq, frame).second) return;
    const json parsed = json::parse(frame);
    if (shared_.run == kNoRun && !parsed.at("run").is_null()) {
      shared_.run = parsed.at("run").get<RunId>();
    }
    shared_.last_pulse = std::max<uint64_t>(shared_.last_pulse, parsed.at("last_pulse"));
  }

  void set_reading(bool reading) {
    viewer_->set_reading(reading);
    if (habit_ == Habit::kStuck) return;
    timer_ = env_.after(reading ? 100ms : 900ms, [this, reading] { set_reading(!reading); });
  }

  shell::RealEnv& env_;
  Habit habit_;
  Shared& shared_;
  ViewerLog log_;
  bool connected_ = false;
  std::unique_ptr<client::Viewer> viewer_;
  Pending timer_;
};

/// The viewers, spread over threads so that none waits for another's pictures.
class Audience {
 public:
  Audience(const cluster::Cluster& cluster, const Instrument& instrument, size_t viewers,
           Shared& shared) {
    const client::Access access = client::access_to(cluster, instrument.name);
    for (size_t index = 0; index < viewers; ++index) {
      if (index % kViewersPerThread == 0) envs_.emplace_back("viewer", cluster.network());
      spectators_.emplace_back(envs_.back(),
                               client::ViewerOptions{.access = access,
                                                     .instrument = instrument.name,
                                                     .views = views_of(instrument, index),
                                                     .preferred = index / 2},
                               habit_of(index), shared);
    }
    for (shell::RealEnv& env : envs_) threads_.emplace_back([&env] { env.run(); });
  }
  ~Audience() { stop(); }

  /// Only then may their logs be read.
  const std::deque<Spectator>& stop() {
    for (shell::RealEnv& env : envs_) env.post([&env] { env.stop(); });
    threads_.clear();
    return spectators_;
  }

 private:
  std::deque<shell::RealEnv> envs_;
  std::deque<Spectator> spectators_;
  std::vector<std::jthread> threads_;
};

/// Finds out when the run finishes, and how its audit ends.
class RunWatch {
 public:
  RunWatch(client::Api& api, const Env& env, Shared& shared)
      : api_(api), env_(env), shared_(shared) {}

  /// Says whether the run has been audited. It seldom asks while the run's end is still ahead.
  bool poll() {
    const bool due = shared_.last_pulse >= last_pulse_ || env_.now() >= asked_at_ + kSlowRunPoll;
    if (shared_.run == kNoRun || !due) return false;
    asked_at_ = env_.now();
    try {
      const json run = api_.get(fmt::format("/runs/{}", shared_.run.load()));
      if (!run.at("last_pulse").is_null()) last_pulse_ = run.at("last_pulse");
      if (run.at("state") != "finished") return false;
      if (record_.is_null()) record_ = {{"type", "run"}, {"finished_ns", env_.wall_ns()}};
      record_["run"] = run;
      return run.at("audit") != "pending";
    } catch (const Error& error) {
      spdlog::warn("cannot ask about run {}: {}", shared_.run.load(), error.what());
      return false;
    }
  }

  /// Null until the run has finished.
  const json& record() const { return record_; }

 private:
  client::Api& api_;
  const Env& env_;
  Shared& shared_;
  uint64_t last_pulse_ = 0;
  Instant asked_at_;
  json record_;
};

}  // namespace

void record_audience(const cluster::Cluster& cluster, const Instrument& instrument, size_t viewers,
                     const std::filesystem::path& file, const std::function<void()>& on_ready) {
  auto output = fmt::output_file(file.string());
  shell::RealEnv env("viewers", cluster.network());
  bool interrupted = false;
  for (const int signal : {SIGINT, SIGTERM}) env.on_signal(signal, [&] { interrupted = true; });

  Shared shared;
  Audience audience(cluster, instrument, viewers, shared);
  const auto goes_on = [&](Duration pause) {
    if (env.run_until([&] { return interrupted; }, pause)) return false;
    const std::scoped_lock lock(shared.mutex);
    if (!shared.refusal.empty()) throw Error("{}", shared.refusal);
    return true;
  };
  while (shared.connected < viewers && goes_on(kRunPoll)) {
  }
  on_ready();

  client::Api api(client::access_to(cluster, instrument.name), instrument.name);
  RunWatch run(api, env, shared);
  while (goes_on(kRunPoll) && !run.poll()) {
  }
  // The last frames may still be on their way to some viewers.
  goes_on(1s);

  for (const Spectator& spectator : audience.stop()) {
    const ViewerLog& log = spectator.log();
    const json line = {{"type", "viewer"},
                       {"prompt", log.prompt},
                       {"arrivals", log.arrivals},
                       {"pictures", log.pictures},
                       {"picture_arrivals", log.picture_arrivals}};
    output.print("{}\n", line.dump());
  }
  for (const auto& [seq, frame] : shared.frames) output.print("{}\n", frame);
  if (!run.record().is_null()) output.print("{}\n", run.record().dump());
}

}  // namespace halvard::bench
