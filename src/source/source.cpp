#include "source/source.hpp"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "ingest/ingest.hpp"
#include "ingest/planning.hpp"
#include "shell/real_env.hpp"

namespace halvard {

struct Source::State {
  using Lock = std::unique_lock<std::mutex>;

  State(const cluster::Cluster& cluster, const Instrument& instrument, const std::string& name,
        Options given)
      : options(std::move(given)),
        label(fmt::format("{}/{}", instrument.name, name)),
        env("source", cluster.network()),
        core(make_source_core(
            env, {name, ingest_addresses(instrument), options.buffer_bytes, options.follow_timing},
            {[this](const Standing& given) { on_ready(given); },
             [this](const Outcome& outcome) { on_outcome(outcome); },
             [this](const std::string& reason) { fail(reason); }})),
        thread([this] { run(); }) {}

  ~State() { stop(); }

  void stop() {
    if (!thread.joinable()) return;
    env.post([this] {
      stopping = true;
      env.stop();
    });
    thread.join();
    core->abandon("the source was closed");
  }

  void run() {
    while (!stopping) {
      try {
        env.run();
      } catch (const std::exception& error) {
        fail(error.what());
        env.post([this, reason = std::string(error.what())] { core->abandon(reason); });
      }
    }
  }

  void hand_over() {
    Lock lock(mutex);
    std::vector<Batch> batches = std::exchange(sent, {});
    lock.unlock();
    for (Batch& batch : batches) core->send(std::move(batch));
  }

  void on_ready(const Standing& given) {
    const Lock lock(mutex);
    standing = given;
    changed.notify_all();
  }

  void on_outcome(const Outcome& outcome) {
    if (options.on_outcome) options.on_outcome(outcome);
    if (options.after_outcomes && !std::exchange(among_outcomes, true)) {
      env.post([this] {
        among_outcomes = false;
        options.after_outcomes();
      });
    }
    const Lock lock(mutex);
    buffered_bytes -= weights.front();
    weights.pop_front();
    if (outcome.fate == Outcome::kSaved) {
      ++totals.saved_batches;
      totals.saved_events += outcome.events;
    } else {
      if (totals.lost_batches++ == 0) totals.first_loss = outcome.reason;
      totals.lost_events += outcome.events;
      if (!options.on_outcome && !untold_loss) untold_loss = outcome.reason;
    }
    totals.switches = core->switches();
    changed.notify_all();
  }

  void fail(const std::string& reason) {
    const Lock lock(mutex);
    if (!failure) failure = reason;
    changed.notify_all();
  }

  /// Returns whether `done` came true. Throws if the source fails or has a loss to tell of.
  bool wait(Lock& lock, Duration limit, const std::function<bool()>& done) {
    const auto over = [&] { return failure || untold_loss || done(); };
    if (limit == Duration::max()) {
      changed.wait(lock, over);
    } else {
      changed.wait_for(lock, limit, over);
    }
    if (failure) throw Error("{}: {}", label, *failure);
    if (untold_loss) {
      throw Error("{}: a batch was not saved: {}", label, *std::exchange(untold_loss, {}));
    }
    return done();
  }

  const Options options;
  const std::string label;

  std::mutex mutex;
  std::condition_variable changed;
  std::optional<Standing> standing;
  std::optional<std::string> failure;
  std::optional<std::string> untold_loss;
  /// Of each batch without an outcome, whether or not the source's thread has it yet.
  std::deque<size_t> weights;
  /// Those that the thread does not have yet. It is woken once for all of them.
  std::vector<Batch> sent;
  size_t buffered_bytes = 0;
  uint64_t last_number = 0;
  SourceTotals totals;

  // Only the source's thread touches these, apart from `env.post`.
  shell::RealEnv env;
  std::unique_ptr<SourceCore> core;
  bool stopping = false;
  bool among_outcomes = false;
  std::thread thread;
};

Source::Source(const std::filesystem::path& cluster_file, const std::string& instrument,
               const std::string& name, Options options)
    : Source(cluster::load_cluster(cluster_file), instrument, name, std::move(options)) {}

Source::Source(const cluster::Cluster& cluster, const std::string& instrument,
               const std::string& name, Options options) {
  const Instrument& described = cluster.facility.instrument(instrument);
  if (auto cause = ingest::check_source_name(described, name)) throw Error("{}", *cause);
  state_ = std::make_unique<State>(cluster, described, name, std::move(options));
  const Duration limit = state_->options.connect_limit;
  State::Lock lock(state_->mutex);
  if (state_->wait(lock, limit, [&] { return state_->standing.has_value(); })) return;
  lock.unlock();
  throw Error("{} could not join in {} s: {}", state_->label, to_seconds(limit), trouble());
}

Source::~Source() {
  // Here, and not as the state is destroyed, because the last outcomes may call back into this.
  state_->stop();
}

const Standing& Source::standing() const {
  return *state_->standing;
}

uint64_t Source::send(Batch batch) {
  return try_send(batch, Duration::max());
}

uint64_t Source::try_send(Batch& batch, Duration limit) {
  State& state = *state_;
  State::Lock lock(state.mutex);
  const auto has_room = [&] {
    return state.weights.empty() || state.buffered_bytes < state.options.buffer_bytes;
  };
  if (!state.wait(lock, limit, has_room)) return 0;
  state.buffered_bytes += state.weights.emplace_back(weight_of(batch));
  if (state.sent.empty()) state.env.post([&state] { state.hand_over(); });
  state.sent.push_back(std::move(batch));
  return ++state.last_number;
}

uint64_t Source::send_events(Pulse pulse, std::span<const uint32_t> pixels,
                             std::span<const int32_t> tofs_ns, bool last) {
  std::vector<Batch> batches = event_batches(pulse, pixels, tofs_ns);
  if (last) batches.back().closed = pulse + 1;
  uint64_t number = 0;
  for (Batch& batch : batches) number = send(std::move(batch));
  return number;
}

uint64_t Source::send_pulse(const PulseInfo& pulse, bool jump) {
  return send({.pulses = {pulse}, .closed = pulse.pulse + 1, .jump = jump});
}

uint64_t Source::send_reading(Reading reading) {
  return send({.readings = {std::move(reading)}});
}

uint64_t Source::close_through(Pulse pulse) {
  return send({.closed = pulse + 1});
}

uint64_t Source::declare_loss(Pulse first, Pulse last) {
  return send({.lost = {{first, last + 1}}});
}

bool Source::flush(Duration limit) {
  State::Lock lock(state_->mutex);
  const uint64_t last = state_->last_number;
  return state_->wait(lock, limit,
                      [&] { return state_->last_number - state_->weights.size() >= last; });
}

bool Source::sign_off(Duration limit) {
  Batch batch{.sign_off = true};
  return try_send(batch, limit) != 0 && flush(limit);
}

void Source::abandon(const std::string& reason) {
  state_->fail(reason);
  state_->env.post([state = state_.get(), reason] { state->core->abandon(reason); });
}

SourceTotals Source::totals() const {
  const State::Lock lock(state_->mutex);
  return state_->totals;
}

std::string Source::trouble() const {
  if (std::this_thread::get_id() == state_->thread.get_id()) return state_->core->trouble();
  const auto answer = std::make_shared<std::promise<std::string>>();
  auto future = answer->get_future();
  state_->env.post([state = state_.get(), answer] { answer->set_value(state->core->trouble()); });
  return future.get();
}

}  // namespace halvard
