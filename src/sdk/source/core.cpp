#include "sdk/source/core.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <utility>

#include "base/find_pulse.hpp"
#include "compute/events/blocks.hpp"
#include "formats/source_messages.hpp"
#include "model/instrument/instrument.hpp"
#include "runtime/port.hpp"
#include "sdk/source/clock_watch.hpp"
#include "sdk/source/flight_limit.hpp"
#include "sdk/source/ingest_selector.hpp"
#include "sdk/source/joiner.hpp"
#include "sdk/source/spool_queue.hpp"
#include "sdk/source/time_watermarks.hpp"
#include "storage/pieces/sender.hpp"

namespace halvard {
namespace {

using namespace source;

// Every reader asks for each piece by itself, but gets inline batches by the hundred. So while more
// than so many batches wait, one must be so many times the least piece to go as pieces,
// though never over the last of these.
constexpr size_t kBacklogBatches = 64;
constexpr size_t kBacklogLeastPieces = 16;
constexpr size_t kBacklogLeastBytes = size_t{64} << 10;
// That holds only while batches go so fast that their number is the limit: that many in this time.
// Otherwise bytes are, and inline they would all pass the ingest's port. The backlog would then
// keep itself going.
constexpr Duration kBriskTime = 500ms;

// Receipts and acknowledgements wait while this thread sorts, so it takes on half a millisecond's
// worth of events. It sorts any batch that would take longer to hand to another thread.
constexpr uint64_t kMostSortedAtOnce = 160'000;
constexpr uint64_t kLeastSortedAside = 16'000;

/// What takes the place of a batch that is too large to send, so that its events are missed.
Batch stand_in_for(const Batch& batch, uint64_t events) {
  if (events == 0) return {};
  Batch stand_in{.left_out = std::min<uint64_t>(events, UINT32_MAX)};
  if (!batch.late) stand_in.lost = {{batch.pulse, batch.pulse + 1}};
  return stand_in;
}

class Core final : public SourceCore {
 public:
  Core(Env& env, SourceOptions options, SourceEvents events)
      : env_(env),
        options_(std::move(options)),
        events_(std::move(events)),
        session_(env.random() | 1) {
    // Names that differ in their last digit, as banks' do, spread evenly over the ingests.
    const size_t first = std::accumulate(options_.name.begin(), options_.name.end(), size_t{0});
    ingest_selector_ = std::make_unique<IngestSelector>(
        env, options_.name, options_.ingests, first,
        IngestSelector::Events{
            [this] { open(); }, [this](const Message& message) { receive(message); },
            [this] {
              return established_ ? options_.outlasts_refusal : options_.outlasts_first_refusal;
            }});
    if (options_.follow_timing || options_.name == kTimingName)
      clocks_.emplace(env, options_.ingests);
    if (!options_.follow_timing) return;
    watermarks_.emplace(
        env,
        TimeWatermarks::Outlet{[this](std::optional<Moment> now) { send_watermark(now); },
                               [this] { return waiting_.size(); },
                               [this] { return ingest_selector_->least_stay(); },
                               [this] { return options_.has_backlog && options_.has_backlog(); }});
  }

  bool has_room() const override {
    return buffered_bytes_ + joiner_.held_weight() < options_.buffer_bytes;
  }

  uint64_t send(Batch batch) override {
    if (!clocks_) {
      if (batch.lost.empty() || !batch.readings.empty()) batch.taken.reset();
    } else if (!batch.taken && (!batch.readings.empty() || options_.name == kTimingName)) {
      batch.taken = moment_at(env_);
    }
    const Pulse pulse = batch.pulse;
    const bool follows_packet = !waiting_.empty() && waiting_.back().pulse == pulse;
    std::vector<Joined> ready = joiner_.add(std::move(batch));
    for (Joined& joined : ready) push(std::move(joined));
    const uint64_t number = pushed_ + joiner_.held_batches();
    if (joiner_.held_batches() == 1) begin_holding(follows_packet);
    if (!ready.empty() || ended_) proceed();
    return number;
  }

  void flush() override {
    if (joiner_.held_batches() == 1) sends_packets_ = false;
    if (release_held()) proceed();
  }

  bool holds_packets() const override { return sends_packets_ && !ended_; }

  void abandon(const std::string& reason) override { end(reason, highest_sent_); }

  bool ended() const override { return ended_.has_value(); }
  std::string trouble() const override {
    const std::string cause = ingest_selector_ ? ingest_selector_->trouble() : "";
    return cause.empty() && sender_ ? sender_->trouble() : cause;
  }
  uint64_t switches() const override {
    return ingest_selector_ ? ingest_selector_->switches() : final_switches_;
  }
  uint64_t suspensions() const override { return suspensions_; }

 private:
  struct Waiting {
    /// Of the first batch in it, or 0 for a watermark of the library's own.
    uint64_t number = 0;
    Batch batch;
    size_t weight = 0;
    /// For each of the batches that were joined into it.
    std::vector<uint64_t> events;
    Pulse pulse;
    /// Why the batch is too large to send. A stand-in keeps its place.
    std::optional<std::string> too_large;
    /// While its events are being sorted on another thread.
    Pending sorting;
    ClockWatch::Known clocks;
    Instant sent_at;
    /// Of its parcel, which is light if its events went as pieces.
    size_t sent_weight = 0;
  };

  /// A program that awaits each packet's outcome would only be slowed down. So packets are held
  /// only once one has come while another of its pulse was unanswered, and until one is held in
  /// vain.
  void begin_holding(bool follows_packet) {
    sends_packets_ = sends_packets_ || follows_packet;
    if (!sends_packets_) return flush();
    // Longer than a pulse at 60 Hz, and too short to set a spool writing.
    holding_ = env_.after(kSpoolInterval / 2, [this] { flush(); });
  }

  /// Returns whether there were any batches, which are the latest.
  bool release_held() {
    if (joiner_.held_batches() == 0) return false;
    push(joiner_.take());
    return true;
  }

  void push(Joined joined) {
    holding_.cancel();
    Waiting& added = waiting_.emplace_back(Waiting{.number = pushed_ + 1,
                                                   .batch = std::move(joined.batch),
                                                   .weight = joined.weight,
                                                   .events = std::move(joined.events)});
    if (clocks_) added.clocks = clocks_->known();
    pushed_ += added.events.size();
    buffered_bytes_ += added.weight;
    added.pulse = added.batch.pulse;
    added.too_large = check_size(added.batch);
    added.batch.manifest = {};
    if (added.too_large) return replace_batch(added, stand_in_for(added.batch, joined.all_events));
    if (joined.parts.empty() || ended_) return;
    const size_t queued = waiting_.size() - in_flight_;
    if (joined.all_events >= kLeastSortedAside && joined.all_events * queued > kMostSortedAtOnce)
      return sort_aside(added, std::move(joined.parts));
    sort_events(added.batch, joined.parts);
    replace_batch(added, std::move(added.batch));
  }

  void sort_aside(Waiting& waiting, std::vector<Bytes> parts) {
    const auto batch = std::make_shared<Batch>(waiting.batch);
    auto work = [batch, parts = std::move(parts)] { sort_events(*batch, parts); };
    auto done = [this, &waiting, batch] {
      replace_batch(waiting, std::move(*batch));
      transmit();
    };
    waiting.sorting = options_.sort_aside ? options_.sort_aside(std::move(work), std::move(done))
                                          : env_.offload(std::move(work), std::move(done));
  }

  void replace_batch(Waiting& waiting, Batch batch) {
    buffered_bytes_ += weight_of(batch);
    buffered_bytes_ -= std::exchange(waiting.weight, weight_of(batch));
    waiting.batch = std::move(batch);
  }

  void proceed() {
    if (ended_) {
      timer_ = env_.after({}, [this] { end(*ended_, 0); });
    } else {
      transmit();
    }
  }

  /// Ingest would refuse a batch of the library's own behind it, and tell the operator.
  bool is_signing_off() const { return !waiting_.empty() && waiting_.back().batch.sign_off; }

  void send_watermark(std::optional<Moment> now) {
    if (ended_ || is_signing_off()) return;
    if (now && options_.replaces_watermark && options_.replaces_watermark(*now)) return;
    replace_batch(waiting_.emplace_back(), {.taken = now});
    proceed();
  }

  /// What is from before a reboot is at least as old as that.
  int64_t age_of(const Moment& taken) const {
    const Moment now = moment_at(env_);
    return now.clock == taken.clock
               ? time_after(time_between(taken.steady_ns, now.steady_ns), taken.leeway_ns)
               : std::max<int64_t>(time_between(taken.wall_ns, now.wall_ns), now.steady_ns);
  }

  void open() {
    if (ended_) return;
    attached_ = false;
    ingest_selector_->expect(0);
    round_trip_ = {};
    // So the first parcel is sure to bring a meeting.
    if (clocks_) ingest_selector_->send(clocks_->question());
    send_open(std::nullopt);
  }

  void send_open(std::optional<int64_t> stamp) {
    opened_at_ = env_.now();
    const Duration patience =
        std::min(ingest_selector_->least_stay() + 2 * round_trip_, kLongestWait);
    ingest_selector_->send(Open{options_.name, session_, established_, stamp, patience.count(),
                                replaces_, watermarks_.has_value(), events_.may_replace != nullptr,
                                options_.resumes, options_.plays, options_.only_replaces, kProtocol,
                                options_.on_asked_present != nullptr,
                                options_.pulse_clock_lead_ns});
  }

  void receive(const Message& message) {
    if (ended_) return;
    const bool understood = dispatch(
        message, [&](const Ack& ack) { acknowledged(ack); },
        [&](const Tick& tick) {
          if (watermarks_) watermarks_->on_tick(tick);
        },
        [&](const AskPresent& asked) {
          if (options_.on_asked_present) options_.on_asked_present(asked.question, asked.ends_run);
        },
        [&](const ToldTime& answer) {
          if (clocks_) clocks_->take(answer);
        },
        [&](const Challenge& challenge) { challenged(challenge); },
        [&](const Welcome& welcome) { welcomed(welcome); },
        [&](const Dropped&) {
          attached_ = false;
          ingest_selector_->retry();
        },
        [&](const Rejected& rejected) { fail(rejected.reason, highest_sent_); });
    // Whatever it was, the batches are kept until an ingest says what became of them.
    if (!understood) {
      ingest_selector_->note_trouble(
          "the ingest sent a message that is not understood, so it may be of another release");
    }
  }

  void challenged(const Challenge& challenge) {
    if (challenge.standing && events_.may_replace && !events_.may_replace(*challenge.standing)) {
      if (!ended_) ingest_selector_->retry();
      return;
    }
    if (challenge.incumbent == 0) {
      round_trip_ = env_.now() - opened_at_;
    } else {
      replaces_ = challenge.incumbent;
    }
    send_open(challenge.stamp);
  }

  void welcomed(const Welcome& welcome) {
    ingest_selector_->satisfied();
    in_flight_ = 0;
    in_flight_bytes_ = 0;
    flight_limit_ = {};
    if (!settle(welcome.settled)) return;
    highest_sent_ = settled_;
    if (!welcome.ended.empty()) return fail(welcome.ended, 0);
    attached_ = true;
    if (clocks_) clocks_->repeat_news();
    least_piece_bytes_ = welcome.layout.least_piece_bytes;
    if (welcome.life == 0 || welcome.layout.stripes.empty()) {
      sender_.reset();
    } else if (sender_) {
      sender_->set_layout(welcome.layout);
    } else {
      offered_ = settled_;
      sender_.emplace(env_, welcome.stream, welcome.life, welcome.layout, [this] { transmit(); });
    }
    if (!std::exchange(established_, true) && events_.on_ready) events_.on_ready(welcome.standing);
    transmit();
  }

  void acknowledged(const Ack& ack) {
    if (in_flight_ > 0) ingest_selector_->satisfied(env_.now() - waiting_.front().sent_at);
    if (settle(ack)) transmit();
  }

  /// Returns false if the life has ended.
  bool settle(const Ack& ack) {
    suspensions_ = std::max(suspensions_, ack.suspensions);
    if (ack.through > highest_sent_ || ack.through < settled_) {
      fail(fmt::format("the log has batch {} as this source's last, but {} were acknowledged",
                       ack.through, settled_),
           highest_sent_);
    }
    while (!ended_ && settled_ < ack.through) {
      const auto refusal = std::ranges::find(ack.refusals, settled_ + 1, &Refusal::sequence);
      if (refusal != ack.refusals.end()) {
        pop(Outcome::kRefused, refusal->reason);
        continue;
      }
      const bool signed_off = waiting_.front().batch.sign_off;
      joiner_.note_saved(waiting_.front().batch);
      pop(Outcome::kSaved, "");
      if (signed_off) end("the source has signed off", 0);
    }
    return !ended_;
  }

  void pop(Outcome::Fate fate, const std::string& reason) {
    const Waiting done = std::move(waiting_.front());
    waiting_.pop_front();
    if (++settled_ % kBacklogBatches == 0) {
      brisk_ = env_.now() - std::exchange(counted_at_, env_.now()) < kBriskTime;
    }
    buffered_bytes_ -= done.weight;
    if (sender_) sender_->forget_through(settled_);
    if (in_flight_ > 0) {
      flight_limit_.observe(env_.now(), env_.now() - done.sent_at, done.sent_weight,
                            in_flight_bytes_);
      --in_flight_;
      in_flight_bytes_ -= done.sent_weight;
    }
    if (done.number == 0 || !events_.on_outcome) return;
    for (uint64_t number = done.number; const uint64_t events : done.events) {
      const bool is_watermark = events == 0 && number > done.number;
      untold_.push_back({number++, done.too_large ? Outcome::kRefused : fate,
                         done.too_large.value_or(reason), is_watermark ? Pulse{} : done.pulse,
                         events});
    }
    tell_outcomes();
  }

  /// Keeps their order even if a callback abandons the source.
  void tell_outcomes() {
    while (!untold_.empty()) {
      const Outcome outcome = std::move(untold_.front());
      untold_.pop_front();
      events_.on_outcome(outcome);
    }
  }

  /// Pieces need no ingest, so they also go while it changes.
  void offer_pieces() {
    if (!sender_ || ended_) return;
    offered_ = std::max(offered_, settled_);
    const bool has_backlog = waiting_.size() > kBacklogBatches;
    met_queue_ = has_backlog && (met_queue_ || !env_.port().has_room());
    const bool hurried = has_backlog && brisk_ && !met_queue_;
    const size_t least_bytes =
        hurried ? std::min(kBacklogLeastPieces * least_piece_bytes_, kBacklogLeastBytes) : 0;
    while (offered_ - settled_ < std::min(waiting_.size(), kMaxFlightParcels) &&
           sender_->has_room() && !waiting_[offered_ - settled_].sorting.waiting()) {
      const Batch& batch = waiting_[offered_++ - settled_].batch;
      // A damaged batch goes inline, for ingest to refuse. So does a sign-off, so that one record
      // both saves it and ends the life.
      if (batch.blocks.size() > least_bytes && !batch.late && !batch.sign_off &&
          batch.checksum == checksum_of(batch)) {
        sender_->offer(offered_, batch.blocks, waiting_.size());
      }
    }
  }

  /// Nothing while its pieces are on their way.
  std::optional<Parcel> parcel_for(uint64_t sequence, const Batch& batch) const {
    using Progress = pieces::Sender::Progress;
    const Progress progress = sender_ ? sender_->progress(sequence) : Progress::kInline;
    if (progress == Progress::kWaiting) return std::nullopt;
    Parcel parcel{sequence, settled_, batch,
                  events::sample_longest_flight(batch.blocks.span(), sequence)};
    if (progress == Progress::kStored) {
      parcel.batch.blocks = {};
      parcel.batch.manifest = sender_->manifest(sequence);
    }
    return parcel;
  }

  void transmit() {
    offer_pieces();
    if (!attached_) return;
    while (in_flight_ < std::min(waiting_.size(), kMaxFlightParcels) &&
           in_flight_bytes_ < flight_limit_.bytes()) {
      Waiting& next = waiting_[in_flight_];
      const uint64_t sequence = settled_ + in_flight_ + 1;
      if (next.sorting.waiting() || (sender_ && sequence > offered_)) break;
      std::optional<Parcel> parcel = parcel_for(sequence, next.batch);
      if (!parcel) break;
      if (clocks_) parcel->meetings = clocks_->take_news(next.clocks);
      if (next.batch.taken && (!next.batch.readings.empty() || !next.batch.lost.empty())) {
        parcel->given_age_ns = age_of(*next.batch.taken);
      }
      ++in_flight_;
      next.sent_at = env_.now();
      next.sent_weight = weight_of(parcel->batch);
      in_flight_bytes_ += next.sent_weight;
      highest_sent_ = sequence;
      ingest_selector_->send(*parcel);
    }
    if (in_flight_ > 0) ingest_selector_->expect(in_flight_bytes_);
  }

  /// Parcels up to `in_doubt_through` may be in the log.
  void end(const std::string& reason, uint64_t in_doubt_through) {
    attached_ = false;
    if (!ended_) {
      ended_ = reason;
      final_switches_ = ingest_selector_->switches();
      // The line may be making this call.
      hanging_up_ = env_.after({}, [this] {
        watermarks_.reset();
        clocks_.reset();
        ingest_selector_.reset();
        sender_.reset();
      });
    }
    timer_.cancel();
    tell_outcomes();
    while (!waiting_.empty() || release_held()) {
      pop(settled_ < in_doubt_through ? Outcome::kInDoubt : Outcome::kRefused, *ended_);
    }
  }

  void fail(const std::string& reason, uint64_t in_doubt_through) {
    end(reason, in_doubt_through);
    if (events_.on_failed) events_.on_failed(reason);
  }

  Env& env_;
  SourceOptions options_;
  SourceEvents events_;
  uint64_t session_;
  uint64_t replaces_ = 0;
  std::unique_ptr<IngestSelector> ingest_selector_;
  /// For timing and the sensors that follow it.
  std::optional<ClockWatch> clocks_;
  std::optional<TimeWatermarks> watermarks_;
  bool established_ = false;
  bool attached_ = false;
  std::optional<std::string> ended_;
  Instant opened_at_;
  Duration round_trip_{};
  uint64_t final_switches_ = 0;
  uint64_t suspensions_ = 0;

  /// The first has the sequence number after `settled_`, and the first `in_flight_` are on the
  /// link.
  std::deque<Waiting> waiting_;
  /// The batches after those.
  Joiner joiner_;
  bool sends_packets_ = false;
  std::deque<Outcome> untold_;
  uint64_t settled_ = 0;
  uint64_t highest_sent_ = 0;
  /// How many of the program's batches have left the joiner.
  uint64_t pushed_ = 0;
  size_t buffered_bytes_ = 0;
  size_t in_flight_ = 0;
  size_t in_flight_bytes_ = 0;
  FlightLimit flight_limit_;
  std::optional<pieces::Sender> sender_;
  /// The last batch that it has been shown.
  uint64_t offered_ = 0;
  uint64_t least_piece_bytes_ = 0;
  /// When it last settled a multiple of `kBacklogBatches`, and whether those had gone quickly.
  Instant counted_at_;
  bool brisk_ = false;
  /// Whether this backlog has met full ports. Inline batches are brisk until they fill the
  /// ingest's.
  bool met_queue_ = false;

  Pending timer_;
  Pending holding_;
  Pending hanging_up_;
};

}  // namespace

std::unique_ptr<SourceCore> make_source_core(Env& env, SourceOptions options, SourceEvents events) {
  return std::make_unique<Core>(env, std::move(options), std::move(events));
}

}  // namespace halvard
