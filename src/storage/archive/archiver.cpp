#include "storage/archive/archiver.hpp"

#include <algorithm>
#include <deque>
#include <ranges>
#include <set>

#include "model/shares/stripe_names.hpp"
#include "runtime/new_links.hpp"
#include "storage/archive/damage_check.hpp"
#include "storage/archive/empty_heir.hpp"
#include "storage/archive/evener.hpp"
#include "storage/archive/frames_feed.hpp"
#include "storage/archive/repair.hpp"
#include "storage/archive/served_store.hpp"
#include "storage/archive/stripe_service.hpp"
#include "storage/archive/usage.hpp"
#include "storage/log/archiver_order.hpp"
#include "storage/log/roster_watch.hpp"
#include "storage/pieces/plan.hpp"
#include "storage/store/faults.hpp"

namespace halvard::archive {
namespace {

constexpr Duration kTick = 1s;
/// The streams are secured once a tick, in this many groups, so that the disk meets no burst.
constexpr size_t kTurns = 10;
constexpr size_t kMaxTicksKept = 600;
/// More than a log node's reserve, so that on a shared disk the archive stops first.
constexpr uint64_t kLeftToOthersBytes = uint64_t{2} << 30;
/// What has no events may take this much of that. It reaches below where a log node on the same
/// disk stops taking events, or those would use it up, and the log could trim nothing.
constexpr uint64_t kReserveBytes = uint64_t{1536} << 20;
/// What a deletion writes besides a chunk: tables, marks and the list.
constexpr uint64_t kDeletionExtraBytes = uint64_t{1} << 20;
constexpr Duration kTrialInterval = 10s;
/// The alarm comes when less than this part of the archive is free, or this little time is left.
constexpr double kLowFraction = 0.2;
constexpr double kLowSeconds = 120;
/// A keeper takes entries back while this part is free, and so never raises that alarm by it.
constexpr double kRoomyFraction = 0.25;

bool is_within(const std::string& stream, const std::string& parent) {
  return stream.starts_with(parent) &&
         (stream.size() == parent.size() || stream[parent.size()] == '/');
}

bool has_events(const Instrument& instrument, const std::string& stream) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (is_within(stream, instrument.stream_of(source))) {
      return instrument.sources[source].has_events();
    }
  }
  return false;
}

/// With every stripe that any number of hosts could give a source.
std::set<std::string> possible_streams(const log::Roster& roster) {
  std::set<std::string> streams;
  for (const auto& [stream, keepers] : roster.keepers) {
    streams.insert(stream);
    if (!pieces::is_stripe(stream) || pieces::stripe_of(stream) != 0) continue;
    for (uint32_t stripe = 0; stripe < pieces::kStripesPerInstrument; ++stripe) {
      streams.insert(pieces::stripe_stream(pieces::listing_stream(stream), stripe));
    }
  }
  return streams;
}

std::set<std::string> catalogues_of(const std::deque<Instrument>& instruments) {
  std::set<std::string> streams;
  for (const Instrument& instrument : instruments) streams.insert(instrument.catalogue_stream());
  return streams;
}

/// Numbers begin at the time, so that none is used again on a new disk or after a restore, which
/// would let one chunk overwrite another in a backup.
StreamFiles::Limits chunk_limits(const Env& env, const Options& options) {
  StreamFiles::Limits limits = options.chunk_limits;
  limits.term_entries = options.roster.term_entries;
  limits.numbers_after = static_cast<uint64_t>(env.wall_ns() / 1'000'000);
  return limits;
}

class Archiver : public Role {
 public:
  Archiver(Env& env, Options options)
      : env_(env),
        options_(std::move(options)),
        instruments_(std::make_move_iterator(options_.instruments.begin()),
                     std::make_move_iterator(options_.instruments.end())),
        directory_(open_directory(options_.file_system, options_.directory,
                                  possible_streams(options_.roster), chunk_limits(env, options_))),
        served_(make_served_store(env, directory_, std::bind_front(&Archiver::shown_end, this),
                                  catalogues_of(instruments_))),
        port_(log::make_archive_port(env, *served_, options_.roster)),
        log_(log::make_client(env, options_.roster)),
        stripes_(env, options_.roster, *port_, *log_, *served_, neighbour_),
        new_links_(env, std::bind_front(&Archiver::admit, this)),
        context_{env, *port_, *log_, *blobs_, directory_, options_.chunk_limits.bytes} {
    if (options_.make_offline_service) {
      offline_ = options_.make_offline_service(env, directory_, [this](std::string_view name) {
        const auto found = std::ranges::find(instruments_, name, &Instrument::name);
        return found == instruments_.end() ? nullptr : &*found;
      });
    }
    set_room(directory_->files->free_bytes(directory_->path));
    open_own_streams();
    stripes_.on_call = [this](const std::string& stripe) { open(stripe); };
    stripes_.is_written_off = [this](const std::string& stripe, Offset number) {
      const auto keeper = keepers_.find(stripe);
      if (keeper == keepers_.end()) return false;
      const Deletions& deletions = keeper->second.stream().deleter.deletions();
      return log::gaps(deletions.written_off(stripe), {number, number + 1}).empty();
    };
    port_->on_other = std::bind_front(&Archiver::on_message, this);
    port_->is_filling = [this](const std::string& stream) {
      const auto keeper = keepers_.find(stream);
      return keeper != keepers_.end() && (keeper->second.filling() || served_->stalled());
    };
    for (const Instrument& instrument : instruments_) note_streams_it_may_have_lost(instrument);
    ask_for_receipts();
    take_turn(0);
    try_disk_later();
  }

  Report report() const override {
    Report report{.name = env_.address()};
    const auto room = static_cast<double>(context_.room_bytes);
    if (starved()) {
      report.problems.emplace_back(
          "The archive is full. The log keeps new events until it is full too, and then sources "
          "are held back. Free space, or use `halvard archive delete`.");
    } else if (context_.room_for(true) == Room::kNone && !takes_events()) {
      report.problems.emplace_back(
          "The archive has no room left, so other archivers take its share of new events. Free "
          "space, or use `halvard archive delete`.");
    } else if (context_.nearly_full || room < kLowSeconds * bytes_per_second_) {
      report.problems.push_back(fmt::format(
          "The archive is nearly full: {:.1f} GB left, filling at {:.1f} MB/s. Free space, or use "
          "`halvard archive delete`.",
          room / 1e9, bytes_per_second_ / 1e6));
    }
    report.metrics = {
        {"archive_used_bytes", static_cast<double>(directory_->bytes())},
        {"archive_free_bytes", room},
        {"archive_free_share_bytes", static_cast<double>(share_of_room())},
        {"archive_written_bytes_total", static_cast<double>(context_.written_bytes)},
        {"archive_repaired_entries_total", static_cast<double>(repair_.repaired_entries())},
        {"archive_handed_on_entries_total", static_cast<double>(evener_.handed_on_entries())},
        {"archive_scrub_passes_total", static_cast<double>(scrubber_.passes())}};
    for (const auto& [instrument, bytes] : events_bytes())
      report.metrics["archive_events_bytes/" + instrument] = static_cast<double>(bytes);
    if (scrubber_.stalled()) {
      report.problems.emplace_back("The archive's disk has stalled, so it counts as no copy.");
    }
    if (const std::string fault = disk_fault(); !fault.empty()) {
      report.problems.push_back(
          fmt::format("The archive's disk fails, so it counts as no copy: {}.", fault));
    }
    if (!opening_fault_.empty()) {
      report.problems.push_back(fmt::format(
          "It cannot open a new instrument's streams, and tries again: {}.", opening_fault_));
    }
    if (damage_check_.has_notes()) {
      report.problems.emplace_back(
          "It is checking files that it shares with a log node, which found damage in them.");
    }
    if (has_outdated_plan()) {
      report.problems.emplace_back(
          "The streams have other archivers now, and it has yet to look for copies that it lacks.");
    }
    if (offline_) offline_->add_to(report);
    for (const auto& [stream, keeper] : keepers_) keeper.add_to(report);
    if (!empty_heir_.untold().empty() ||
        !std::ranges::all_of(keepers_, [](const auto& one) { return one.second.confirmed(); })) {
      report.problems.emplace_back(
          "Since it started, recent entries may have only one copy, until it has caught up.");
    }
    for (const auto& [instrument, deleter] : deleters_) {
      if (!deleter.checked()) {
        report.problems.push_back(fmt::format(
            "It has not found its deletions of {} in the log's history yet. After a restore it "
            "waits for timing's next pulse, and the log keeps the events that they cover.",
            instrument));
      }
      const std::string& failure = deleter.failure();
      if (failure.empty()) continue;
      report.problems.push_back(
          fmt::format("Deleting events of {} fails, and is tried again: {}.", instrument, failure));
    }
    if (has_set_aside_) {
      report.problems.push_back(fmt::format(
          "It held entries of another history than the log's, as after a restore. They are in {}. "
          "Move that away or delete it.",
          directory_->set_aside().string()));
    }
    return report;
  }

 private:
  struct Listener {
    DeletionsListener tell;
    /// The list's digest when it was last told, whether that was checked, and of how many orders.
    std::optional<std::tuple<uint64_t, bool, size_t>> told;
  };

  const Instrument* instrument_of(const std::string& stream) const {
    const auto found = std::ranges::find_if(
        instruments_, [&](const Instrument& one) { return is_within(stream, one.name); });
    return found == instruments_.end() ? nullptr : &*found;
  }

  /// The roster is followed only now and then, and the old one may count on a disk that is lost.
  bool has_outdated_plan() const {
    const log::Roster& roster = options_.roster;
    const std::optional<log::Roster> newer = roster.newer ? roster.newer() : std::nullopt;
    return newer && newer->keepers != roster.keepers;
  }

  bool is_planned_here(const std::string& stream) const {
    return std::ranges::count(log::planned_archivers(options_.roster, stream), env_.address()) > 0;
  }

  /// The other streams are small, and their readers look for them with their keepers.
  Succession succession_of(const Instrument& instrument, const std::string& stream) const {
    const bool is_large = has_events(instrument, stream) || stream == instrument.frame_stream();
    return {options_.roster, stream, Terms(is_large ? options_.roster.term_entries : 0)};
  }

  void open_own_streams() {
    for (const auto& [name, files] : directory_->streams.now()) {
      const bool planned = options_.roster.keepers.contains(name) && is_planned_here(name);
      if (planned || files->bytes() > 0) open(name);
    }
  }

  void note_streams_it_may_have_lost(const Instrument& instrument) {
    for (const auto& [name, planned] : options_.roster.keepers) {
      if (!is_within(name, instrument.name) || keepers_.contains(name)) continue;
      const Succession order = succession_of(instrument, name);
      const std::optional<size_t> rank = order.rank_of(env_.address());
      if (rank && order.is_heir(*rank)) empty_heir_.add(name, order);
    }
  }

  void ask_for_receipts() {
    empty_heir_.review(env_.now());
    for (const auto& [stream, archiver] : empty_heir_.untold()) {
      Holding word = keepers_.contains(stream) ? keepers_.at(stream).holding()
                                               : word_without_part(*instrument_of(stream), stream);
      word.wants_receipt = true;
      port_->send(archiver, Packet::of(word));
    }
  }

  /// Takes part in the stream from now on, unless it does already or does not know it.
  void open(const std::string& name) {
    const Instrument* const instrument = instrument_of(name);
    if (instrument == nullptr || keepers_.contains(name) ||
        !directory_->streams.now().contains(name))
      return;
    Succession succession = succession_of(*instrument, name);
    if (!succession.rank_of(env_.address())) return;
    if (options_.make_deletions_listener && name == instrument->catalogue_stream()) {
      listeners_[instrument->name] = {options_.make_deletions_listener(env_, *log_, *instrument)};
    }
    keepers_.try_emplace(name, Stream{context_, name, *instrument, has_events(*instrument, name),
                                      *directory_->streams.now().at(name), deleter_of(*instrument),
                                      make_feed(*instrument, name),
                                      Partners(env_.address(), std::move(succession), env_.now())});
  }

  void close_streams(const std::function<bool(const StreamKeeper&)>& chosen) {
    std::erase_if(keepers_, [&](const auto& item) {
      if (!chosen(item.second)) return false;
      const Stream& stream = item.second.stream();
      stripes_.forget(stream.name);
      repair_.forget(stream.name);
      if (stream.name == stream.instrument.catalogue_stream())
        listeners_.erase(stream.instrument.name);
      return true;
    });
  }

  Deleter& deleter_of(const Instrument& instrument) {
    if (deleters_.contains(instrument.name)) return deleters_.at(instrument.name);
    std::vector<std::string> with_events;
    for (const auto& [name, files] : directory_->streams.now()) {
      if (is_within(name, instrument.name) && has_events(instrument, name))
        with_events.push_back(name);
    }
    const auto elsewhere = [this](const std::string& name) -> std::optional<log::Ranges> {
      if (keepers_.contains(name)) return keepers_.at(name).elsewhere();
      return log::Ranges{{Offset{}, Offset::max()}};
    };
    return deleters_
        .try_emplace(instrument.name, env_, *log_, directory_, instrument, with_events, elsewhere)
        .first->second;
  }

  /// With itself. Those that are retired take no new events.
  uint64_t count_sharers() const {
    const log::Roster& roster = options_.roster;
    return 1 + std::ranges::count_if(roster.archivers, [&](const Address& other) {
             return options_.shares_disk && other != env_.address() &&
                    !roster.retired_archivers.contains(other) && options_.shares_disk(other);
           });
  }

  void follow_roster() {
    sharers_ = count_sharers();
    const log::Roster& roster = options_.roster;
    close_streams([&](const StreamKeeper& keeper) {
      return !keeper.stream().feed->is_planned() && roster.keepers.contains(keeper.stream().name);
    });
    for (auto& [name, keeper] : keepers_) {
      // It has none if this host has forgotten its instrument.
      if (log::planned_archivers(roster, name).empty()) continue;
      keeper.follow(succession_of(keeper.stream().instrument, name));
    }
    open_own_streams();
    open_new_instruments();
  }

  /// Those that the roster has gained since the start. If their files cannot be opened, it is tried
  /// again.
  void open_new_instruments() {
    if (!options_.grow || opening_.waiting()) return;
    std::set<std::string> streams = possible_streams(options_.roster);
    std::erase_if(streams, [this](const std::string& name) {
      return instrument_of(name) != nullptr || directory_->streams.now().contains(name);
    });
    if (streams.empty()) return;
    std::set<std::string> names;
    for (const std::string& stream : streams) names.insert(stream.substr(0, stream.find('/')));
    const auto growth = std::make_shared<Growth>(options_.grow(names));
    std::erase_if(streams, [&](const std::string& stream) {
      return std::ranges::none_of(
          growth->instruments, [&](const Instrument& one) { return is_within(stream, one.name); });
    });
    if (streams.empty()) return;
    const auto opened = std::make_shared<StreamMap>();
    opening_ = attempt(
        env_,
        [directory = directory_, opened, streams, limits = chunk_limits(env_, options_)] {
          *opened = open_streams(*directory, streams, limits);
        },
        [this, growth, opened](const std::string& failure) {
          opening_fault_ = failure;
          if (failure.empty()) take_on(std::move(*growth), std::move(*opened));
          opening_ = env_.after(kTick, [this] {
            opening_ = {};
            open_new_instruments();
          });
        });
  }

  void take_on(Growth growth, StreamMap streams) {
    directory_->streams.add(std::move(streams));
    options_.kept_in_log_bytes = growth.kept_in_log_bytes;
    const auto before = std::ssize(instruments_);
    std::ranges::move(growth.instruments, std::back_inserter(instruments_));
    open_own_streams();
    for (const Instrument& instrument : instruments_ | std::views::drop(before)) {
      served_->note_searched(instrument.catalogue_stream());
      note_streams_it_may_have_lost(instrument);
    }
    ask_for_receipts();
  }

  std::unique_ptr<Feed> make_feed(const Instrument& instrument, const std::string& stream) {
    if (std::unique_ptr<Feed> feed = stripes_.make_feed(stream)) return feed;
    if (stream != instrument.frame_stream() || !options_.checkpoint_of) {
      return std::make_unique<LogFeed>(*port_, stream, options_.log_beside);
    }
    return std::make_unique<FramesFeed>(env_, *port_, stream, options_.log_beside, *blobs_,
                                        options_.checkpoint_of(instrument), [this, &instrument] {
                                          return options_.keep_checkpointing(env_, *log_, *blobs_,
                                                                             instrument);
                                        });
  }

  /// By instrument.
  std::map<std::string, uint64_t> events_bytes() const {
    std::map<std::string, uint64_t> bytes;
    for (const auto& [name, keeper] : keepers_) {
      const Stream& stream = keeper.stream();
      if (stream.has_events) bytes[stream.instrument.name] += stream.files.bytes();
    }
    return bytes;
  }

  bool starved() const {
    return std::ranges::any_of(keepers_,
                               [](const auto& keeper) { return keeper.second.starved(); });
  }

  bool takes_events() const {
    return std::ranges::any_of(keepers_, [](const auto& keeper) {
      return keeper.second.stream().has_events && keeper.second.stream().partners.on_duty();
    });
  }

  Offset shown_end(const std::string& stream) const {
    const auto keeper = keepers_.find(stream);
    return keeper == keepers_.end() ? Offset{} : keeper->second.check().shown_end();
  }

  /// As in `Holding`.
  std::optional<uint64_t> deletions_to_share(const std::string& instrument) const {
    for (const auto& [name, keeper] : keepers_) {
      if (!keeper.check().done() && is_within(name, instrument)) return std::nullopt;
    }
    const Deleter& deleter = deleters_.at(instrument);
    return deleter.checked() ? std::optional(deleter.digest()) : std::nullopt;
  }

  void admit(std::unique_ptr<Link> link, const Message& first) {
    if (offline_ && offline_->serves(first.type)) {
      context_.idleness.end();
      return offline_->adopt(std::move(link), first);
    }
    if (pieces::is_piece_message(first.type)) return stripes_.adopt(std::move(link), first);
    const Link& accepted = *link;
    port_->accept(std::move(link));
    // A copy, since it may destroy the link.
    std::function(accepted.on_message)(first);
  }

  bool on_message(Link& link, const Message& message) {
    const auto add = [this](const std::string& instrument, const std::vector<Deletion>& deletions) {
      const auto deleter = deleters_.find(instrument);
      if (deleter == deleters_.end()) return DeleteReply{.done = true};
      context_.idleness.end();
      deleter->second.add(deletions);
      return deleter->second.progress();
    };
    return dispatch(
        message, [this](Holding holding) { hear(std::move(holding)); },
        [&](const KnownDeletions& known) { add(known.instrument, known.all); },
        [&](const UsageRequest& request) {
          UsageReply reply{directory_->bytes(), share_of_room()};
          if (auto own = events_bytes().extract(request.instrument))
            reply.events_bytes = own.mapped();
          link.send(reply);
        },
        [&](const HoldingsRequest& request) {
          context_.idleness.end();
          link.send(holdings_of(request));
        },
        [&](const DeleteRequest& order) {
          DeleteReply reply = add(order.instrument, order.deletions);
          reply.full = starved() || (context_.room_for(true) == Room::kNone && takes_events());
          for (const auto& [name, keeper] : keepers_) {
            if (is_within(name, order.instrument) && keeper.stream().partners.on_duty())
              reply.taken.push_back(name);
          }
          link.send(reply);
        });
  }

  HoldingsReply holdings_of(const HoldingsRequest& request) {
    const std::string& instrument = request.instrument;
    const size_t known_logs = stripes_.known_logs();
    HoldingsReply reply;
    for (const auto& [name, keeper] : keepers_) {
      if (!is_within(name, instrument)) continue;
      const Deleter& deleter = deleters_.at(instrument);
      Holding& holding = reply.holdings.emplace_back(keeper.holding());
      holding.written_off = deleter.deletions().written_off(name);
      if (keeper.check().done()) holding.deletions = deleter.digest();
      StripeFeed* const feed = stripes_.feed_of(name);
      if (feed == nullptr || !feed->awaits_unknown_keeper()) continue;
      if (request.only_logs == known_logs) feed->give_up_unknown_keepers();
      holding.known_logs = known_logs;
    }
    return reply;
  }

  void hear(Holding holding) {
    if (holding.is_receipt) return empty_heir_.note_receipt(holding.stream);
    if (holding.calls) open(holding.stream);
    const auto keeper = keepers_.find(holding.stream);
    if (keeper == keepers_.end()) {
      if (const Instrument* const instrument = instrument_of(holding.stream);
          instrument != nullptr && holding.rank)
        port_->send(holding.from, Packet::of(word_without_part(*instrument, holding.stream)));
      return;
    }
    Stream& stream = keeper->second.stream();
    if (holding.unplanned == stream.feed->is_planned()) {
      // One of the two hosts has yet to hear of the stripe, so only the entries count.
      holding.working = false;
      holding.takers.clear();
    } else if (holding.knows_log && !stream.partners.is_planned()) {
      stream.feed->learn_released(holding.released);
    }
    if (holding.deletions && holding.deletions != stream.deleter.digest()) {
      owed_deletions_.emplace(holding.from, stream.instrument.name);
    }
    if (holding.wants_receipt && stream.partners.on_duty()) {
      const Holding receipt{.from = env_.address(), .stream = stream.name, .is_receipt = true};
      port_->send(holding.from, Packet::of(receipt));
    }
    stream.partners.hear(std::move(holding), env_.now());
  }

  Holding word_without_part(const Instrument& instrument, const std::string& stream) const {
    return {.from = env_.address(),
            .stream = stream,
            .unsound = context_.unsound,
            .room = context_.room_for(has_events(instrument, stream)),
            .fill = context_.fill,
            .inherits = context_.inherits};
  }

  void take_turn(size_t turn) {
    tick_ = env_.after(kTick / kTurns, [this, turn] { take_turn((turn + 1) % kTurns); });
    // With no source connected, only scrubbing, repair and the trial write use the disk.
    context_.unsound = scrubber_.stalled() || !disk_fault().empty() ||
                       std::ranges::any_of(keepers_, [](const auto& keeper) {
                         return keeper.second.finds_disk_unsound();
                       });
    context_.inherits =
        std::ranges::any_of(keepers_, [](const auto& keeper) { return keeper.second.inherits(); });
    context_.fill.used_bytes = 0;
    for (const auto& [name, keeper] : keepers_)
      context_.fill.used_bytes += keeper.stream().files.bytes();
    std::map<std::string, std::optional<uint64_t>> digests;
    for (const auto& [instrument, deleter] : deleters_)
      digests[instrument] = deletions_to_share(instrument);
    size_t place = 0;
    for (auto& [name, keeper] : keepers_) {
      const bool its_turn = place++ % kTurns == turn;
      if (its_turn || !keeper.only_holds())
        keeper.advance(its_turn, digests.at(keeper.stream().instrument.name));
    }
    for (const std::string& stripe : stripes_.unplanned()) {
      if (is_planned_here(stripe)) open(stripe);
    }
    repair_.advance();
    evener_.advance();
    if (turn + 1 == kTurns) tick();
  }

  void tick() {
    const auto written = context_.written_bytes - std::exchange(counted_, context_.written_bytes);
    bytes_per_second_ += (static_cast<double>(written) / to_seconds(kTick) - bytes_per_second_) / 8;
    move_horizon(env_.now());
    context_.idleness.tick();
    if (!measuring_.waiting()) measure();
    ask_for_receipts();
    close_streams(&StreamKeeper::is_over);
    // A write may have ended after its stream was closed.
    open_own_streams();
    for (const auto& [archiver, instrument] : std::exchange(owed_deletions_, {})) {
      if (!deletions_to_share(instrument)) continue;
      port_->send(archiver,
                  Packet::of(KnownDeletions{instrument, deleters_.at(instrument).deletions().all}));
    }
    for (auto& [instrument, listener] : listeners_) tell(instrument, listener);
  }

  /// After a restore, a stream is not checked until its source goes on, which may be never.
  void tell(const std::string& instrument, Listener& listener) const {
    const Deleter& deleter = deleters_.at(instrument);
    const auto give = [&](const std::vector<Deletion>& orders) {
      const std::tuple now(deleter.digest(), deleter.checked(), orders.size());
      if (std::exchange(listener.told, now) != now) listener.tell(orders);
    };
    deletions_to_share(instrument) ? give(deleter.deletions().all) : give(deleter.proven());
  }

  /// The log is left its share of recent entries.
  void move_horizon(Instant now) {
    const uint64_t kept = options_.kept_in_log_bytes;
    while (!ticks_.empty() && (context_.written_bytes - ticks_.front().second > kept ||
                               ticks_.size() > kMaxTicksKept)) {
      ticks_.pop_front();
      context_.horizon = ticks_.empty() ? now : ticks_.front().first;
    }
    ticks_.emplace_back(now, context_.written_bytes);
  }

  std::string disk_fault() const { return trial_fault_.empty() ? repair_.fault() : trial_fault_; }

  /// A trial that hangs holds the scrubber up, and so is noticed too.
  void try_disk_later() {
    trial_ = env_.after(kTrialInterval, [this] {
      trial_ = attempt(
          env_,
          [directory = directory_, trim_heap = options_.trim_heap] {
            if (trim_heap) trim_heap();
            directory->ballast.try_write();
          },
          [this](const std::string& failure) {
            trial_fault_ = is_disk_fault(failure) ? failure : "";
            try_disk_later();
          });
    });
  }

  /// Enough to write the largest chunk again, which has passed the limit by one batch at most.
  uint64_t ballast_bytes() const {
    if (std::ranges::any_of(deleters_, [](const auto& one) { return one.second.busy(); })) return 0;
    return std::min(directory_->bytes(), options_.chunk_limits.bytes * 3 / 2) + kDeletionExtraBytes;
  }

  /// It runs behind the writes that were queued before it, and those queued since are not counted
  /// yet, so the limit can be passed by a second's writes.
  void measure() {
    const auto found = std::make_shared<std::pair<uint64_t, bool>>();
    const auto notes = std::make_shared<std::vector<Path>>();
    measuring_ = attempt(
        env_,
        [directory = directory_, found, notes, logs = options_.log_beside.directory,
         ballast = ballast_bytes()] {
          *notes = DamageCheck::list_notes(*directory->files, logs);
          for (const auto& [name, files] : directory->streams.now()) {
            files->cut_tails();
            files->compact();
          }
          directory->ballast.grow(ballast);
          *found = {directory->files->free_bytes(directory->path),
                    !directory->files->list(directory->set_aside()).empty()};
        },
        [this, found, notes](const std::string& /*failure*/) {
          damage_check_.hear(std::move(*notes));
          set_room(found->first);
          has_set_aside_ = found->second;
        });
  }

  /// Unlike its room, this can be added up over archivers. It follows a deletion at once.
  uint64_t share_of_room() const {
    if (options_.roster.retired_archivers.contains(env_.address())) return 0;
    return share_bytes_ - std::min(share_bytes_, directory_->bytes());
  }

  void set_room(uint64_t free_bytes) {
    const uint64_t limit = options_.limit_bytes > 0 ? options_.limit_bytes : UINT64_MAX;
    const uint64_t used = directory_->bytes();
    const uint64_t on_disk = free_bytes - std::min(free_bytes, kLeftToOthersBytes);
    context_.room_bytes = std::min(on_disk, limit - std::min(limit, used));
    share_bytes_ = used + std::min(context_.room_bytes, on_disk / sharers_);
    context_.reserve_bytes = free_bytes - std::min(free_bytes, kLeftToOthersBytes - kReserveBytes);
    context_.fill = {used, used + context_.room_bytes};
    const auto room = static_cast<double>(context_.room_bytes);
    const auto size = static_cast<double>(used + context_.room_bytes);
    context_.nearly_full = room < kLowFraction * size;
    context_.roomy = room >= kRoomyFraction * size && context_.room_for(true) != Room::kNone;
    std::map<std::string, std::vector<Follower*>> by_instrument;
    for (auto& [name, keeper] : keepers_) {
      const Stream& stream = keeper.stream();
      if (stream.has_events) by_instrument[stream.instrument.name].push_back(&keeper.follower());
    }
    for (const auto& [name, followers] : by_instrument) share_room(followers, context_.room_bytes);
  }

  Env& env_;
  Options options_;
  /// Taken out of the options. References to them stay valid as more come.
  std::deque<Instrument> instruments_;
  std::shared_ptr<Directory> directory_;
  std::unique_ptr<ServedStore> served_;
  std::unique_ptr<log::ArchivePort> port_;
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<blobs::Client> blobs_ = blobs::make_client(env_, options_.roster);
  Neighbour neighbour_{env_, options_.file_system, options_.log_beside, options_.offload_in};
  StripeService stripes_;
  std::unique_ptr<OfflineService> offline_;
  NewLinks new_links_;
  Context context_;
  /// By instrument, and by stream.
  std::map<std::string, Deleter> deleters_;
  Keepers keepers_;
  EmptyHeir empty_heir_{env_.now()};
  /// By instrument.
  std::map<std::string, Listener> listeners_;
  Repair repair_{env_, keepers_};
  Evener evener_{context_, keepers_};
  Scrubber scrubber_{env_, directory_};
  DamageCheck damage_check_{env_, directory_};
  /// The archivers that know other deletions, and of which instrument.
  std::set<std::pair<Address, std::string>> owed_deletions_;
  bool has_set_aside_ = false;
  /// What it held and its part of the disk's room, when that was last measured.
  uint64_t share_bytes_ = 0;
  uint64_t sharers_ = count_sharers();

  /// The times of the ticks since the horizon, and the bytes written by then.
  std::deque<std::pair<Instant, uint64_t>> ticks_;
  uint64_t counted_ = 0;
  double bytes_per_second_ = 0;
  Pending tick_;
  Pending measuring_;
  Pending trial_;
  std::string trial_fault_;
  Pending opening_;
  std::string opening_fault_;
  log::RosterWatch roster_watch_{env_, options_.roster, [this] { follow_roster(); }};
};

}  // namespace

std::unique_ptr<Role> make_archiver(Env& env, Options options) {
  if (!options.file_system) options.file_system = store::file_system_for(options.directory);
  return std::make_unique<Archiver>(env, std::move(options));
}

}  // namespace halvard::archive
