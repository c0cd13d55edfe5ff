#include "storage/archive/archiver.hpp"

#include <algorithm>
#include <deque>
#include <ranges>
#include <set>

#include "model/shares/stripe_names.hpp"
#include "runtime/new_links.hpp"
#include "storage/archive/deleters.hpp"
#include "storage/archive/disk_space.hpp"
#include "storage/archive/empty_heir.hpp"
#include "storage/archive/evener.hpp"
#include "storage/archive/frames_feed.hpp"
#include "storage/archive/repair.hpp"
#include "storage/archive/served_store.hpp"
#include "storage/archive/stream_names.hpp"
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
  }

  Report report() const override {
    Report report{.name = env_.address()};
    report.metrics = {
        {"archive_repaired_entries_total", static_cast<double>(repair_.repaired_entries())},
        {"archive_handed_on_entries_total", static_cast<double>(evener_.handed_on_entries())},
        {"archive_scrub_passes_total", static_cast<double>(scrubber_.passes())}};
    space_.add_to(report);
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
    deleters_.add_to(report);
    return report;
  }

 private:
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
    if (name == instrument->catalogue_stream()) deleters_.start_telling(*instrument);
    keepers_.try_emplace(name, Stream{context_, name, *instrument, has_events(*instrument, name),
                                      *directory_->streams.now().at(name),
                                      deleters_.of(*instrument), make_feed(*instrument, name),
                                      Partners(env_.address(), std::move(succession), env_.now())});
  }

  void close_streams(const std::function<bool(const StreamKeeper&)>& chosen) {
    std::erase_if(keepers_, [&](const auto& item) {
      if (!chosen(item.second)) return false;
      const Stream& stream = item.second.stream();
      stripes_.forget(stream.name);
      repair_.forget(stream.name);
      if (stream.name == stream.instrument.catalogue_stream())
        deleters_.stop_telling(stream.instrument.name);
      return true;
    });
  }

  void follow_roster() {
    space_.follow_roster();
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

  Offset shown_end(const std::string& stream) const {
    const auto keeper = keepers_.find(stream);
    return keeper == keepers_.end() ? Offset{} : keeper->second.check().shown_end();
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
    return dispatch(
        message, [this](Holding holding) { hear(std::move(holding)); },
        [&](const KnownDeletions& known) { deleters_.add(known.instrument, known.all); },
        [&](const UsageRequest& request) {
          UsageReply reply{directory_->bytes(), space_.share_of_room()};
          if (auto own = events_bytes().extract(request.instrument))
            reply.events_bytes = own.mapped();
          link.send(reply);
        },
        [&](const HoldingsRequest& request) {
          context_.idleness.end();
          link.send(holdings_of(request));
        },
        [&](const DeleteRequest& order) {
          DeleteReply reply = deleters_.add(order.instrument, order.deletions);
          reply.full = space_.is_full();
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
      const Deleter& deleter = keeper.stream().deleter;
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
      deleters_.note_other_list(holding.from, stream.instrument.name);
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
    const auto digests = deleters_.digests_to_share();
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
    context_.idleness.tick();
    space_.tick(deleters_.busy());
    ask_for_receipts();
    close_streams(&StreamKeeper::is_over);
    // A write may have ended after its stream was closed.
    open_own_streams();
    deleters_.tick();
  }

  std::string disk_fault() const {
    return space_.fault().empty() ? repair_.fault() : space_.fault();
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
  /// It only notes where the keepers will be. They refer to its deleters, and so must end first.
  Deleters deleters_{options_, context_, keepers_};
  Keepers keepers_;
  EmptyHeir empty_heir_{env_.now()};
  Repair repair_{env_, keepers_};
  Evener evener_{context_, keepers_};
  Scrubber scrubber_{env_, directory_};
  DiskSpace space_{options_, context_, keepers_};
  Pending tick_;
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
