#include "sdk/source/source.hpp"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/thread_pool.hpp"
#include "cluster/access/cluster.hpp"
#include "cluster/access/cluster_file.hpp"
#include "formats/unsorted_batches.hpp"
#include "model/instrument/joining.hpp"
#include "pipeline/ingest/checks/admission.hpp"
#include "platform/real_env.hpp"
#include "sdk/source/core.hpp"
#include "sdk/source/spool_queue.hpp"
#include "sdk/source/spooled_core.hpp"
#include "sdk/source/time_watermarks.hpp"

namespace halvard {
namespace {

constexpr uint64_t kLeastSpoolBytes = uint64_t{1} << 20;
/// Each sorts about 200 M events a second.
constexpr size_t kSortingThreads = 3;
/// Packets that would only be held do not wake the source's thread, until they weigh this much.
constexpr size_t kMostQuietBytes = size_t{1} << 20;
/// A heavier batch may have too many events to be held.
constexpr size_t kMostQuietPacketBytes = 2 * kMaxPacketEvents;

source::SpoolOptions::Kind kind_of(const Instrument& instrument, const std::string& name) {
  const SourceSpec& spec = *std::ranges::find(instrument.sources, name, &SourceSpec::name);
  if (spec.has_events()) return source::SpoolOptions::kEvents;
  return spec.kind == SourceKind::kTiming ? source::SpoolOptions::kTiming
                                          : source::SpoolOptions::kReadings;
}

}  // namespace

struct Source::State {
  using Lock = std::unique_lock<std::mutex>;

  State(const cluster::Cluster& cluster, const Instrument& instrument, const std::string& name,
        Options given)
      : options(std::move(given)),
        label(fmt::format("{}/{}", instrument.name, name)),
        kind(kind_of(instrument, name)),
        env("source", cluster::network_following_credentials(cluster)),
        core(make_core(instrument, name)),
        thread([this] { run(); }) {}

  ~State() { stop(); }

  bool spools() const { return !options.spool.empty(); }

  bool follows_timing() const {
    return options.follow_timing && kind == source::SpoolOptions::kReadings;
  }

  std::unique_ptr<SourceCore> make_core(const Instrument& instrument, const std::string& name) {
    SourceOptions own{.name = name,
                      .ingests = ingest_addresses(instrument),
                      .buffer_bytes = options.buffer_bytes,
                      .follow_timing = follows_timing(),
                      .outlasts_refusal = options.await_new_token,
                      .outlasts_first_refusal = options.await_new_token && spools(),
                      .has_backlog = [this] { return has_input(); },
                      .resumes = options.resumes,
                      .plays = options.plays,
                      .only_replaces = options.only_replaces,
                      .sort_aside = std::bind_front(&State::sort_aside, this),
                      .pulse_clock_lead_ns = options.pulse_clock_lead_ns};
    SourceEvents events{[this](const Standing& given) { on_ready(given); },
                        [this](const Outcome& outcome) { on_outcome(outcome); },
                        [this](const std::string& reason) { fail(reason); }};
    if (options.check_predecessor) events.may_replace = std::bind_front(&State::may_replace, this);
    if (!spools()) return make_source_core(env, std::move(own), std::move(events));
    if (options.spool_bytes < kLeastSpoolBytes) {
      throw Error("a spool holds at least {} bytes, not {}", kLeastSpoolBytes, options.spool_bytes);
    }
    standing.emplace();
    auto made = source::make_spooled_core(
        env, source::open_spool_directory(options.spool, label),
        {options.spool_bytes, kind, [this] { on_spool_change(); }, instrument.pulse_hz},
        std::move(own), std::move(events));
    spool = made.get();
    totals.spooled_bytes = spool->disk_bytes();
    return made;
  }

  Pending sort_aside(std::function<void()> work, std::function<void()> done) {
    if (!sorters) sorters.emplace(kSortingThreads);
    auto guarded = Pending::guard(std::move(done));
    sorters->run([this, work = std::move(work), done = std::move(guarded.second)] {
      try {
        work();
        env.post(done);
      } catch (const std::exception&) {
        env.post([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
    return std::move(guarded.first);
  }

  void stop() {
    if (!thread.joinable()) return;
    env.post([this] {
      stopping = true;
      env.stop();
      hand_over();
    });
    thread.join();
    core_thread = std::this_thread::get_id();
    core->abandon("the source was closed");
  }

  void run() {
    core_thread = std::this_thread::get_id();
    while (!stopping) {
      try {
        env.run();
      } catch (const std::exception& error) {
        fail(error.what());
        env.post([this, reason = std::string(error.what())] { core->abandon(reason); });
      }
    }
  }

  /// It looks in the order in which batches move, so that none slips past.
  bool has_input() {
    if (options.has_input && options.has_input()) return true;
    const Lock lock(mutex);
    return awaiting_room > 0 || !sent.empty();
  }

  /// Wakes the source's thread for a batch that is being added to `sent`, unless that can wait.
  void announce(const Batch& batch, size_t weight) {
    const bool is_packet = batch.unsorted && weight < kMostQuietPacketBytes;
    const bool is_quiet = is_packet && batch.closed <= given_closed &&
                          batch.pulse >= given_closed && !batch.sign_off && weight < quiet_bytes;
    given_closed = std::max(given_closed, batch.closed);
    if (is_quiet) {
      quiet_bytes -= weight;
    } else if (!std::exchange(is_announced, true)) {
      env.post([this] { hand_over(); });
    }
  }

  void hand_over() {
    Lock lock(mutex);
    std::vector<Batch> batches = std::exchange(sent, {});
    is_announced = false;
    quiet_bytes = 0;
    lock.unlock();
    looking.cancel();
    for (Batch& batch : batches) {
      if (spool != nullptr) handed_bytes += weight_of(batch);
      core->send(std::move(batch));
    }
    if (batches.empty() || !core->holds_packets()) return;
    looking = env.after(source::kSpoolInterval / 2, [this] { hand_over_and_flush(); });
    lock.lock();
    quiet_bytes = kMostQuietBytes;
  }

  void hand_over_and_flush() {
    hand_over();
    core->flush();
  }

  /// With a spool, a batch leaves the buffer when it is on disk or dropped, too.
  void on_spool_change() {
    const Lock lock(mutex);
    totals.buffered_bytes += spool->memory_bytes();
    totals.buffered_bytes -= std::exchange(handed_bytes, spool->memory_bytes());
    totals.spooled_bytes = spool->disk_bytes();
    spool_drops = spool->has_room() && spool->memory_bytes() >= options.buffer_bytes;
    backlog_settled = backlog_settled || spool->backlog_settled();
    changed.notify_all();
  }

  void on_ready(const Standing& given) {
    if (spools()) return;
    const Lock lock(mutex);
    standing = given;
    if (const auto cursor = source::read_spool_cursor(given.cursor)) {
      standing->cursor = {};
      left_by_spool = true;
      owes_loss =
          kind == source::SpoolOptions::kEvents && cursor->state != source::SpoolCursor::kSignedOff;
    }
    changed.notify_all();
  }

  /// A life with no spool, after one with a spool, clears that cursor, so that the spool is known
  /// to be outdated. If it has cursors of its own, the ingest takes it to resume, so it declares a
  /// loss.
  void succeed_spool(Batch& batch) {
    if (!left_by_spool) return;
    if (!batch.cursor && totals.saved_batches == 0 && !gave_cursor) batch.cursor.emplace();
    gave_cursor = gave_cursor || (batch.cursor && !batch.cursor->empty());
    const PulseRange missed{standing->closed, ingest::reach_of(batch)};
    if (!missed.empty() && std::exchange(owes_loss, false)) batch.lost.push_back(missed);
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
    settled = std::max(settled, outcome.number);
    if (!spools()) {
      totals.buffered_bytes -= weights.front();
      weights.pop_front();
    }
    if (outcome.fate == Outcome::kSaved) {
      ++totals.saved_batches;
      totals.saved_events += outcome.events;
    } else if (outcome.fate != Outcome::kSpooled) {
      if (totals.lost_batches++ == 0) totals.first_loss = outcome.reason;
      totals.lost_events += outcome.events;
      // Nothing that the spool has declared or kept, nor an earlier life's mistake, stops this one.
      const bool silent = !options.on_outcome && outcome.fate != Outcome::kLost &&
                          outcome.fate != Outcome::kSetAside && outcome.number > 0;
      if (silent && !untold_loss) untold_loss = outcome.reason;
    }
    totals.switches = core->switches();
    totals.suspensions = core->suspensions();
    changed.notify_all();
  }

  bool may_replace(const Standing& predecessor) try {
    options.check_predecessor(predecessor);
    return true;
  } catch (const Error& error) {
    fail(error.what());
    return false;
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
  const source::SpoolOptions::Kind kind;

  std::mutex mutex;
  std::condition_variable changed;
  std::optional<Standing> standing;
  bool left_by_spool = false;
  bool owes_loss = false;
  bool gave_cursor = false;
  /// The spool's disk fails, so it drops batches instead of holding the program up.
  bool spool_drops = false;
  bool signing_off = false;
  std::optional<std::string> failure;
  std::optional<std::string> untold_loss;
  /// Of each batch without an outcome, whether or not the source's thread has it yet. A spool
  /// keeps its own count.
  std::deque<size_t> weights;
  /// Those that the thread does not have yet. It is woken once for all of them.
  std::vector<Batch> sent;
  bool is_announced = false;
  /// How much more may wait there for the thread's next look.
  size_t quiet_bytes = 0;
  Pulse given_closed;
  /// How many calls wait to add to those.
  size_t awaiting_room = 0;
  uint64_t settled = 0;
  /// Nothing that earlier lives spooled is left.
  bool backlog_settled = !spools();
  SourceTotals totals;

  // Only the source's thread touches these, apart from `env.post`.
  shell::RealEnv env;
  std::optional<ThreadPool> sorters;
  /// The core, if it has a spool, and the weight that it has been given and not let go of.
  source::SpooledCore* spool = nullptr;
  size_t handed_bytes = 0;
  std::unique_ptr<SourceCore> core;
  Pending looking;
  bool stopping = false;
  bool among_outcomes = false;
  std::atomic<std::thread::id> core_thread;
  std::thread thread;
};

Source::Source(const std::filesystem::path& cluster_file, const std::string& instrument,
               const std::string& name, Options options)
    : Source(cluster::load_cluster(cluster_file), instrument, name, std::move(options)) {}

Source::Source(const cluster::Cluster& cluster, const std::string& instrument,
               const std::string& name, Options options) {
  const Instrument& described = cluster.facility.instrument(instrument);
  if (auto cause = check_source_name(described, name)) throw Error("{}", *cause);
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

uint64_t Source::send(Batch batch, Instant given_at, Duration leeway) {
  return try_send(batch, Duration::max(), given_at, leeway);
}

uint64_t Source::try_send(Batch& batch, Duration limit) {
  return try_send(batch, limit, Instant::max());
}

uint64_t Source::try_send(Batch& batch, Duration limit, Instant given_at, Duration leeway) {
  State& state = *state_;
  if (batch.cursor && state.spools()) {
    throw Error("{}: a source with a spool has no cursors: it resumes from the spool", state.label);
  }
  State::Lock lock(state.mutex);
  uint64_t& buffered_bytes = state.totals.buffered_bytes;
  const auto has_room = [&] {
    return buffered_bytes == 0 || buffered_bytes < state.options.buffer_bytes ||
           (state.spool_drops && state.sent.empty());
  };
  // A call that throws ends the wait too.
  const auto leave = [](size_t* count) { --*count; };
  const std::unique_ptr<size_t, decltype(leave)> waiting(&++state.awaiting_room, leave);
  // Under the lock, so that no watermark can pass it.
  std::optional<Moment> taken;
  if (state.follows_timing() || state.kind == source::SpoolOptions::kTiming) {
    taken = source::moment_at(state.env, given_at);
    taken->leeway_ns = leeway.count();
  }
  if (!state.wait(lock, limit, has_room)) return 0;
  batch.taken = taken;
  state.succeed_spool(batch);
  state.signing_off = state.signing_off || batch.sign_off;
  const size_t weight = weight_of(batch);
  buffered_bytes += weight;
  if (!state.spools()) state.weights.push_back(weight);
  state.announce(batch, weight);
  state.sent.push_back(std::move(batch));
  return ++state.totals.sent_batches;
}

uint64_t Source::send_events(Pulse pulse, std::span<const uint32_t> pixels,
                             std::span<const int32_t> tofs_ns, bool last) {
  std::vector<Batch> batches = unsorted_batches(pulse, pixels, tofs_ns);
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
  const uint64_t last = state_->totals.sent_batches;
  const auto done = [&] { return state_->settled >= last && state_->backlog_settled; };
  if (!done() && limit > Duration{})
    state_->env.post([state = state_.get()] { state->hand_over_and_flush(); });
  return state_->wait(lock, limit, done);
}

bool Source::sign_off(Duration limit) {
  State::Lock lock(state_->mutex);
  const bool sent = state_->signing_off;
  lock.unlock();
  Batch batch{.sign_off = true};
  return (sent || try_send(batch, limit) != 0) && flush(limit);
}

void Source::abandon(const std::string& reason) {
  state_->fail(reason);
  state_->env.post([state = state_.get(), reason] {
    state->hand_over();
    state->core->abandon(reason);
  });
}

SourceTotals Source::totals() const {
  const State::Lock lock(state_->mutex);
  return state_->totals;
}

bool Source::failed() const {
  const State::Lock lock(state_->mutex);
  return state_->failure.has_value();
}

std::string Source::trouble() const {
  if (failed()) return *state_->failure;
  // The last outcomes are given by the thread that closes the source, once its own has ended.
  if (std::this_thread::get_id() == state_->core_thread) return state_->core->trouble();
  const auto answer = std::make_shared<std::promise<std::string>>();
  auto future = answer->get_future();
  state_->env.post([state = state_.get(), answer] { answer->set_value(state->core->trouble()); });
  return future.get();
}

}  // namespace halvard
