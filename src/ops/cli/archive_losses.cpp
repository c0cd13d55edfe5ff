#include "ops/cli/archive_losses.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "formats/summary_stream.hpp"
#include "model/instrument/names.hpp"
#include "model/shares/stripe_names.hpp"
#include "ops/cli/confirm.hpp"
#include "ops/cli/known_runs.hpp"
#include "ops/cli/lost_settings.hpp"
#include "ops/cli/note_order.hpp"
#include "ops/cli/recoveries.hpp"
#include "ops/cli/user_name.hpp"
#include "pipeline/root/write_off.hpp"
#include "serve/offline/ask_archivers.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/lost_pulses.hpp"
#include "serve/offline/lost_timing.hpp"
#include "storage/archive/copy_count.hpp"
#include "storage/archive/messages.hpp"
#include "storage/log/archiver_order.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kOrderAgainAfter = 500ms;
constexpr int kOrderTries = 60;
/// For archivers that have just started to hear from the log.
constexpr Duration kStartPatience = 5s;

/// What the archivers that answer say of a stream.
struct Copies {
  log::Ranges once;
  /// On disks that work.
  archive::CopyCount sound;
  Offset released;
  /// Whether any has heard from the log, and so `released` means anything.
  bool known = false;
  log::Ranges written_off;
  /// Those that do not show all that they hold yet.
  std::set<Address> hiding;
};

/// Entries that have left the log, and are in no archive that answers.
struct Loss {
  std::string stream;
  store::OffsetRange entries;
  bool written_off = false;
  /// Unless the stream has nothing of any run.
  std::optional<offline::LostPulses> pulses;
  /// In a stream that can have late events. The deletion's mark may have its pulse from after the
  /// loss, which then begins earlier than `pulses` says.
  bool follows_deletion = false;

  /// The stream that users know it by.
  std::string owner() const {
    return pieces::is_stripe(stream) ? std::string(pieces::listing_stream(stream)) : stream;
  }
};

/// Returns whether there are none.
bool print_weak_copies(const std::string& stream, const Copies& copies) {
  const log::Ranges twice = copies.sound.on_two_hosts();
  const log::Ranges safest = copies.sound.safest();
  const Offset safest_end = safest.empty() ? Offset::max() : safest.back().end;
  const log::Ranges due{{Offset{}, std::max(safest_end, copies.released)}};
  const log::Ranges weak = log::in_both(log::without(copies.once, safest), due);
  if (const uint64_t single = log::size_of(log::without(weak, twice))) {
    fmt::print("{} entries of {} are in only one archive.\n", single, stream);
  }
  if (const uint64_t crowded = log::size_of(log::in_both(weak, twice))) {
    fmt::print("{} entries of {} are archived in only one rack.\n", crowded, stream);
  }
  return weak.empty();
}

class Losses {
 public:
  Losses(const cluster::Cluster& cluster, const RunChoice& choice)
      : cluster_(cluster),
        instrument_(cluster.facility.instrument(choice.instrument)),
        roster_(cluster.facility.roster()),
        env_("archive-check", cluster.network()),
        stuck_(env_, cluster, instrument_.name) {
    count_copies();
    find_losses(choice);
  }

  /// Returns whether all is as well as it can be.
  bool print() {
    const std::vector<std::string> unseen = unchecked_streams();
    for (const std::string& stream : unseen) {
      fmt::print("{} could not be checked, as none of its archivers has heard from the log.\n",
                 stream);
    }
    for (const auto& [stream, known_logs] : stranded_) {
      fmt::print("Recent entries of {} are on no known host. They went to a log node after {}.\n",
                 stream, process_name("log", known_logs - 1));
    }
    stuck_.print();
    bool sound = unseen.empty() && stranded_.empty() && !stuck_.any();
    for (const auto& [stream, copies] : streams_)
      sound = print_weak_copies(stream, copies) && sound;
    if (losses_.empty()) {
      if (sound) fmt::print("Nothing of {} is missing from the archives.\n", instrument_.name);
      return sound;
    }
    for (const Loss& loss : losses_) {
      fmt::print("Entries {} to {} of {} are in no archive{}", loss.entries.begin,
                 loss.entries.end - 1, loss.stream, loss.written_off ? ", and written off" : "");
      if (loss.follows_deletion) {
        fmt::print(": from among deleted pulses up to {}", loss.pulses.value().told.end);
      } else if (loss.pulses) {
        fmt::print(": pulses {} up to {}", loss.pulses->told.begin, loss.pulses->told.end);
      }
      fmt::print(".\n");
      if (!stuck_.any()) print_waiting_sources(loss);
    }
    // The rest is read from the log.
    if (stuck_.any()) return false;
    print_runs();
    print_doubtful_runs();
    settings().print();
    return sound && !any_open();
  }

  /// Whether something is left to write off.
  bool any_open() {
    return stuck_.any() || !stranded_.empty() ||
           !std::ranges::all_of(losses_, &Loss::written_off) || !orders().empty() ||
           (!losses_.empty() && settings().any());
  }

  /// Why what is missing may not be lost, or nothing. Any archiver may hold any stream.
  std::string doubt() const {
    if (std::string doubt = stuck_.doubt(); !doubt.empty()) return doubt;
    for (const auto& [stream, known_logs] : stranded_) {
      if (known_logs != roster_.logs.size())
        return fmt::format("a host that is being added may still have {}", stream);
      if (!silent_.empty()) return fmt::format("{} may still have {}", silent_.front(), stream);
    }
    for (const Loss& loss : losses_) {
      const std::set<Address>& hiding = streams_.at(loss.stream).hiding;
      if (silent_.empty() && hiding.empty()) continue;
      return fmt::format("{} may still have {}",
                         silent_.empty() ? *hiding.begin() : silent_.front(), loss.stream);
    }
    return {};
  }

  /// Has the log's recoveries stop waiting for log nodes that no host knows. Returns whether any
  /// did, since only then can the harm to runs be told.
  bool give_up_unknown_members() {
    if (!stuck_.any()) return false;
    stuck_.give_up();
    return true;
  }

  /// Has the archivers stop waiting for log nodes that no host knows. Returns whether any did,
  /// since there are then further losses.
  bool give_up_unknown_keepers() {
    if (stranded_.empty()) return false;
    repeat("the archivers", [&] {
      ask_for_holdings(roster_.logs.size());
      return stranded_.empty();
    });
    return true;
  }

  /// A run that had been counted keeps its totals, so only this tells its record of the loss.
  void note_in_runs(const RunChoice& choice) {
    std::set<RunId> ids;
    for (auto& [stream, own] : harmed_runs(false)) {
      if (stream != instrument_.frame_stream()) ids.merge(own);
    }
    std::erase_if(ids, [this](RunId id) { return !noted_.insert(id).second; });
    const auto is_lost = [this](RunId id) { return !runs().catalogue().find_unless_lost(id); };
    try {
      // A gateway may remember a lost record, and would show it without the note.
      if (std::erase_if(ids, is_lost) > 0) runs().catalogue().outdate();
    } catch (const Error& error) {
      fmt::print(stderr, "Until the gateways restart, they may list lost runs as kept: {}\n",
                 error.what());
    }
    for (RunChoice one = choice; const RunId id : ids) {
      one.run = id;
      one.note(cluster_, "written_off", {{"by", user_name()}}, nullptr);
    }
  }

  void write_off() {
    settings().replace();
    tell_roots(orders());
    // The windows that follow lost timing are published only now, and may lack a table.
    settings().await_windows();
    tell_roots(settings().orders());
    archive::DeleteRequest request{instrument_.name};
    // The history has one order for each stream.
    std::map<std::string, archive::Deletion> listed;
    for (const Loss& loss : losses_) {
      if (loss.written_off) continue;
      // By this pulse it is forgotten if an earlier history is restored.
      const Pulse at = loss.pulses.value_or(offline::LostPulses()).closed;
      archive::Deletion order{kNoRun, at, at, user_name(), loss.stream, loss.entries};
      order.listing = {env_.random() | 1, loss.stream};
      order.listing = listed.try_emplace(loss.stream, order).first->second.listing;
      request.deletions.push_back(std::move(order));
    }
    const auto is_done = [](const auto& reply) {
      return decode<archive::DeleteReply>(reply.second).value_or(archive::DeleteReply()).done;
    };
    // The others learn of it from those.
    repeat("the archivers", [&] {
      return std::ranges::count_if(ask(Packet::of(request)), is_done) >=
             ptrdiff_t{log::kArchiveCopies};
    });
    for (const auto& [stream, order] : listed) {
      if (!note_order(env_, cluster_.facility.addresses("ingest", instrument_.name), order)) break;
    }
  }

 private:
  /// What a loss did to those of one run.
  enum class LateEvents : uint8_t { kSpared, kLost, kUnknown };

  std::map<Address, Bytes> ask(const Packet& request) {
    return offline::ask_archivers(env_, cluster_.facility.addresses("archiver"), request);
  }

  /// Those of which no archiver that answers knows what has left the log.
  std::vector<std::string> unchecked_streams() const {
    std::vector<std::string> found;
    for (const auto& [stream, copies] : streams_) {
      if (!copies.known) found.push_back(stream);
    }
    return found;
  }

  void count_copies() {
    ask_for_holdings();
    for (const Instant start = env_.now();
         !unchecked_streams().empty() && env_.now() - start < kStartPatience; ask_for_holdings()) {
      env_.run_for(kOrderAgainAfter);
    }
    for (const Address& archiver : silent_) {
      fmt::print("{} does not answer, so its copies are not counted.\n", archiver);
    }
  }

  void ask_for_holdings(std::optional<size_t> only_logs = {}) {
    std::map<Address, Bytes> replies =
        ask(Packet::of(archive::HoldingsRequest{instrument_.name, only_logs}));
    if (replies.empty()) throw Error("no archiver answers");
    silent_.clear();
    streams_.clear();
    stranded_.clear();
    const Copies none{.sound = archive::CopyCount(log::archive_rule(roster_))};
    for (const auto& [stream, archivers] : roster_.keepers) {
      if (stream.starts_with(instrument_.name + "/")) streams_[stream] = none;
    }
    for (const Address& archiver : roster_.archivers) {
      const auto reply = decode<archive::HoldingsReply>(replies[archiver]);
      if (!reply) silent_.push_back(archiver);
      for (const archive::Holding& holding : reply.value_or(archive::HoldingsReply()).holdings) {
        add(archiver, holding, streams_.try_emplace(holding.stream, none).first->second);
        if (holding.known_logs) stranded_[holding.stream] = *holding.known_logs;
      }
    }
  }

  void add(const Address& archiver, const archive::Holding& holding, Copies& copies) const {
    if (!holding.unsound) copies.sound.add(log::archiver_site(roster_, archiver), holding.held);
    copies.once = log::in_either(copies.once, holding.held);
    copies.written_off = log::in_either(copies.written_off, holding.written_off);
    if (holding.hides) copies.hiding.insert(archiver);
    // Its host has yet to hear of the stripe.
    if (holding.unplanned && roster_.keepers.contains(holding.stream)) return;
    copies.released = std::max(copies.released, holding.released);
    copies.known = copies.known || holding.knows_log;
  }

  void find_losses(const RunChoice& choice) {
    for (const auto& [stream, copies] : streams_) {
      for (const store::OffsetRange& hole : log::gaps(copies.once, {Offset{}, copies.released})) {
        losses_.push_back({stream, hole, log::gaps(copies.written_off, hole).empty()});
      }
    }
    if (losses_.empty()) return;
    history_.emplace(instrument_, offline::directories_of(cluster_, instrument_, choice.archives));
    history_->refresh();
    for (Loss& loss : losses_) {
      // The frame stream has all that old summaries had.
      if (loss.stream != instrument_.catalogue_stream() &&
          loss.stream != summary_stream(instrument_))
        loss.pulses = offline::lost_pulses(*history_, loss.stream, loss.entries);
      if (event_source_of(loss) && loss.entries.begin > Offset{}) {
        const auto before = history_->find(loss.stream, loss.entries.begin - 1);
        loss.follows_deletion = before && before->deleted > 0;
      }
    }
  }

  KnownRuns& runs() {
    if (!runs_) runs_.emplace(env_, cluster_, instrument_);
    return *runs_;
  }

  log::Ranges lost_timing() const { return lost_of(instrument_.stream_of(kTimingSource)); }

  log::Ranges lost_of(const std::string& stream) const {
    log::Ranges lost;
    for (const Loss& loss : losses_) {
      if (loss.stream == stream) lost.push_back(loss.entries);
    }
    return lost;
  }

  LostSettings& settings() {
    if (settings_) return *settings_;
    return settings_.emplace(env_, cluster_, history_.value(), runs().frame_state(), lost_timing());
  }

  /// The source of events in whose own stream the loss is, if any.
  std::optional<SourceIndex> event_source_of(const Loss& loss) const {
    for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
      if (instrument_.stream_of(source) == loss.stream && instrument_.sources[source].has_events())
        return source;
    }
    return std::nullopt;
  }

  /// A run's late events lie among later pulses, in their source's own stream.
  LateEvents late_events_of(const RunPlan& plan, const Loss& loss) {
    const std::optional<SourceIndex> source = event_source_of(loss);
    if (!source) return LateEvents::kSpared;
    const PulseRange told = loss.pulses.value().told;
    const std::optional<catalogue::Record> record = runs().catalogue().find_unless_lost(plan.id);
    if (!record) return plan.begin < told.end ? LateEvents::kUnknown : LateEvents::kSpared;
    const auto& open = runs().frame_state().runs;
    if (!record->summary && !open.contains(plan.id)) return LateEvents::kSpared;
    const offline::Run run{.summary = record->summary ? *record->summary : open.at(plan.id),
                           .late = record->late,
                           .written_off = {{loss.stream, lost_of(loss.stream)}}};
    const auto any_came_from = [&](Pulse begin) {
      return std::ranges::any_of(offline::known_late(run, *source).came_in,
                                 [&](const PulseRange& came_in) {
                                   return came_in.begin <= told.end && begin <= came_in.end;
                                 });
    };
    if (!run.summary.plan.end || !any_came_from(loss.follows_deletion ? Pulse{} : told.begin) ||
        !offline::has_lost_late(history_.value(), run, *source)) {
      return LateEvents::kSpared;
    }
    const bool may_be_deleted =
        record->notes.contains(catalogue::kDeletedNote) && !any_came_from(told.begin);
    return may_be_deleted ? LateEvents::kUnknown : LateEvents::kLost;
  }

  void print_doubtful_runs() {
    std::map<std::string, std::set<RunId>> doubtful;
    for (const Loss& loss : losses_) {
      if (!event_source_of(loss)) continue;
      for (const RunPlan& plan : runs().plans()) {
        if (late_events_of(plan, loss) == LateEvents::kUnknown)
          doubtful[loss.stream].insert(plan.id);
      }
    }
    for (const auto& [stream, ids] : doubtful) {
      fmt::print("It is not known whether {} has lost late events of run {}.\n", stream,
                 fmt::join(ids, ", "));
    }
  }

  /// By the stream that users know, the runs that its losses may have told about, or that were
  /// counted under lost settings.
  std::map<std::string, std::set<RunId>> harmed_runs(bool with_written_off) {
    const std::vector<RunPlan> plans = runs().plans();
    std::map<std::string, std::set<RunId>> harmed;
    for (const Loss& loss : losses_) {
      if (!loss.pulses || (loss.written_off && !with_written_off)) continue;
      std::set<RunId>& ids = harmed[loss.owner()];
      const PulseRange told = loss.pulses->told;
      for (const RunPlan& plan : plans) {
        if ((plan.begin < told.end && plan.end.value_or(Pulse::max()) > told.begin) ||
            late_events_of(plan, loss) == LateEvents::kLost)
          ids.insert(plan.id);
      }
      if (loss.stream == instrument_.stream_of(kTimingSource))
        ids.merge(offline::runs_without_settings(history_.value(), loss.entries, lost_timing()));
    }
    return harmed;
  }

  void print_runs() {
    for (const auto& [stream, ids] : harmed_runs(true)) {
      fmt::print("{} is incomplete for {}.\n", stream,
                 ids.empty() ? "no run" : fmt::format("run {}", fmt::join(ids, ", ")));
    }
  }

  std::vector<WriteOff> orders_for_frames(const Loss& loss) {
    if (loss.stream != instrument_.frame_stream()) return {};
    return root::orders_for_lost_frames(instrument_, runs().frame_state(), loss.entries,
                                        loss.pulses.value().told.end, user_name());
  }

  void print_waiting_sources(const Loss& loss) {
    for (const WriteOff& order : orders_for_frames(loss)) {
      fmt::print("Without them, {} cannot be counted for pulses {} up to {}.\n",
                 instrument_.sources[order.source].name, order.pulses.begin, order.pulses.end);
    }
  }

  /// For the losses that counting has not got past.
  std::vector<WriteOff> orders() {
    std::vector<WriteOff> found;
    for (const Loss& loss : losses_) {
      if (loss.stream == instrument_.stream_of(kTimingSource)) {
        std::ranges::copy(
            offline::orders_for_lost_timing(*history_, loss.entries, runs().newest(), user_name()),
            std::back_inserter(found));
      }
      std::ranges::copy(orders_for_frames(loss), std::back_inserter(found));
      for (SourceIndex source = kTimingSource + 1; source < instrument_.sources.size(); ++source) {
        if (instrument_.stream_of(source) != loss.owner()) continue;
        const auto [told, closed] = loss.pulses.value();
        const bool unbounded = told.end == Pulse::max();
        if (unbounded && loss.written_off) continue;
        found.push_back(
            {source, {closed, unbounded ? runs().frame_state().published : told.end}, user_name()});
      }
    }
    if (!losses_.empty()) std::ranges::copy(settings().orders(), std::back_inserter(found));
    std::erase_if(found, [this](const WriteOff& order) { return is_recorded(order); });
    return found;
  }

  bool is_recorded(const WriteOff& order) {
    const FrameState& frame_state = runs().frame_state();
    return frame_state.has_passed(order) || std::ranges::count(frame_state.write_offs, order) > 0;
  }

  /// All at once, since the frame stream may show none of them until the root has had each.
  void tell_roots(std::vector<WriteOff> orders) {
    std::vector<std::unique_ptr<Link>> links;
    repeat("the roots", [&] {
      std::erase_if(orders, [this](const WriteOff& order) { return is_recorded(order); });
      links.clear();
      for (const cluster::Process& root : cluster_.facility.processes("root", instrument_.name)) {
        Link& link = *links.emplace_back(env_.dial(root.address()));
        link.on_message = [](const Message& /*unexpected*/) {};
        link.on_close = [](const std::string& /*reason*/) {};
        link.send(root::WriteOffRequest{orders});
      }
      return orders.empty();
    });
  }

  void repeat(const char* whom, const std::function<bool()>& order) {
    for (int tries = 0; !order(); env_.run_for(kOrderAgainAfter)) {
      if (++tries == kOrderTries)
        throw Error("{} have not recorded the order; give it again", whom);
    }
  }

  const cluster::Cluster& cluster_;
  const Instrument& instrument_;
  log::Roster roster_;
  shell::RealEnv env_;
  StuckRecoveries stuck_;
  std::vector<Address> silent_;
  std::map<std::string, Copies> streams_;
  /// With `Holding::known_logs`.
  std::map<std::string, size_t> stranded_;
  std::vector<Loss> losses_;
  std::optional<offline::History> history_;
  std::optional<KnownRuns> runs_;
  std::optional<LostSettings> settings_;
  std::set<RunId> noted_;
};

}  // namespace

int check_copies(const cluster::Cluster& cluster, const RunChoice& choice) {
  Losses losses(cluster, choice);
  if (losses.print()) return 0;
  if (!losses.any_open()) return 1;
  if (const std::string doubt = losses.doubt(); !doubt.empty()) {
    fmt::print("They may be safe, since {}. Start it, or replace its host.\n", doubt);
  } else {
    fmt::print("Restore a copy, or go on without them: halvard archive write-off {}\n",
               choice.instrument);
  }
  return 1;
}

int write_off_losses(const cluster::Cluster& cluster, const RunChoice& choice, bool yes) {
  Losses losses(cluster, choice);
  losses.print();
  if (!losses.any_open()) {
    fmt::print("There is nothing to write off.\n");
    return 0;
  }
  if (const std::string doubt = losses.doubt(); !doubt.empty()) {
    throw Error("{}, so nothing was written off. Start it, or replace its host", doubt);
  }
  std::fflush(stdout);
  if (!yes) confirm("Go on without them? What is not counted yet never will be.", "written off");
  if (losses.give_up_unknown_members()) return write_off_losses(cluster, choice, yes);
  if (losses.give_up_unknown_keepers()) return write_off_losses(cluster, choice, true);
  losses.note_in_runs(choice);
  losses.write_off();
  // A run may have begun under lost settings before they were replaced.
  losses.note_in_runs(choice);
  fmt::print("written off; runs that had not counted them finish, and list the pulses as lost\n");
  return 0;
}

}  // namespace halvard::cli
