#include "storage/archive/stream_keeper.hpp"

#include <spdlog/spdlog.h>

namespace halvard::archive {
namespace {

constexpr size_t kMaxLossesNamed = 5;
/// Once in so many seconds all heirs are told what it holds, and one that only holds speaks.
constexpr uint64_t kSecondsPerHeirsRound = 3;

bool hides_nothing(const Holding& word) {
  return !word.hides;
}

/// The first that lies wholly within one of the ranges.
std::optional<Extent> first_extent_in(const StreamFiles& files, const log::Ranges& ranges) {
  for (const OffsetRange& range : ranges) {
    for (auto extent = files.extent_from(range.begin); extent && extent->offsets.end <= range.end;
         extent = files.extent_from(extent->offsets.end)) {
      if (extent->offsets.begin >= range.begin) return extent;
    }
  }
  return std::nullopt;
}

}  // namespace

StreamKeeper::StreamKeeper(Stream stream) : stream_(std::move(stream)) {
  // What is old by its pulses goes at once, so that an archiver that keeps restarting still trims.
  if (const std::optional<Chunk> last = stream_.files.chunk_for(Pulse::max())) {
    const uint64_t kept = std::min(last->reach.value, replayed_pulses(stream_.instrument));
    aged_ = stream_.files.chunk_for(last->reach - kept).value_or(Chunk()).offsets.begin;
  }
  stream_.feed->release({});
}

void StreamKeeper::advance(bool secure, std::optional<uint64_t> deletions) {
  const Instant now = stream_.context.env.now();
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  stream_.partners.note_running(now);
  stream_.partners.review(now, room(), kept.has_value());
  // It is always safe to take nothing for released.
  if (!kept && !stream_.partners.is_planned() && stream_.partners.waited()) {
    stream_.feed->learn_released({});
  }
  if (!stream_.closed().empty()) stream_.partners.note_closed_term();
  check_.advance(start_check_.find_end());
  const Offset released = released_;
  if (kept && check_.done()) {
    start_check_.advance();
    if (takeover_check_) takeover_check_->advance();
    if (takeover_check_ && takeover_check_->done()) takeover_check_.reset();
    const bool on_duty = stream_.partners.on_duty();
    if (secure && stream_.context.idleness.secures()) follower_.secure();
    on_duty ? follower_.follow(kept->begin) : follower_.stop();
    if (secure && on_duty) marks_.push_back({now, stream_.files.end()});
    if (on_duty) released_ = std::max(released_, releasable(kept->begin));
    if (secure) judge_pace();
    if (secure) waymarks_.save();
    if (!on_duty) secured_ = {};
    if (!dropping_.waiting()) drop_surplus();
    if (secure && !dropping_.waiting()) drop_unreadable(kept->begin);
  }
  giver_.advance(check_.done() && !stream_.context.unsound);
  stream_.feed->set_progress(secured_, stream_.partners.takers());
  // The answer also brings what the check waits for.
  if (secure || released_ > released || !check_.done()) stream_.feed->release(released_);
  announce(secure, deletions);
}

// The former keeper's disk may be lost, and the log may have let go on its word. This one sees no
// hole until it hears of that, so it proves itself as after a start.
void StreamKeeper::follow(Succession succession) {
  const bool was_keeper = stream_.partners.is_keeper();
  stream_.partners.follow(std::move(succession), stream_.context.env.now());
  if (!stream_.partners.is_keeper()) {
    takeover_check_.reset();
  } else if (!was_keeper) {
    takeover_check_.emplace(stream_);
  }
}

Room StreamKeeper::room() const {
  return starved() ? Room::kNone : stream_.context.room_for(stream_.has_events);
}

void StreamKeeper::judge_pace() {
  // An idle archiver waits on purpose, and a full one says so.
  if (!stream_.partners.on_duty() || stream_.context.idleness.idle() || follower_.starved()) {
    return lag_.forget();
  }
  const log::Ranges others = stream_.partners.held_by_any();
  lag_.note(stream_.context.env.now(), stream_.files.end(),
            others.empty() ? Offset{} : others.back().end);
  if (log::in_both(missing(stream_.files.held()), obtainable()).empty()) lag_.note_whole();
}

Offset StreamKeeper::releasable(Offset kept_from) {
  const Context& context = stream_.context;
  const Instrument& instrument = stream_.instrument;
  const Duration kept(static_cast<int64_t>(1e9 * static_cast<double>(replayed_pulses(instrument)) /
                                           instrument.pulse_hz));
  const Instant aged_by = std::max(context.env.now() - kept, context.horizon);
  for (; !marks_.empty() && marks_.front().time <= aged_by; marks_.pop_front()) {
    aged_ = std::max(aged_, marks_.front().end);
  }
  const log::Ranges own = context.unsound ? log::Ranges() : stream_.files.held();
  const Offset safe = log::run_end(stream_.partners.copies(own, kept_from).enough(), kept_from);
  secured_ = std::min(safe, log::run_end(own, kept_from));
  return stream_.feed->full() ? safe : std::min(safe, aged_);
}

bool is_disk_fault(const std::string& failure) {
  const std::string no_space = std::make_error_code(std::errc::no_space_on_device).message();
  return !failure.empty() && failure.find(no_space) == std::string::npos;
}

bool StreamKeeper::finds_disk_unsound() const {
  return follower_.stalled() || is_disk_fault(follower_.failure());
}

StreamKeeper::Standing StreamKeeper::standing() const {
  const Succession& order = stream_.partners.succession();
  return {stream_.partners.rank(), order.is_heir(stream_.partners.rank()), order.terms().entries()};
}

Holding StreamKeeper::holding() const {
  const auto [rank, heir, term_entries] = standing();
  const bool stands = !dropping_.waiting() || dropping_as_ == standing();
  return {.from = stream_.context.env.address(),
          .stream = stream_.name,
          .held = log::without(stream_.files.held(), {{check_.shown_end(), Offset::max()}}),
          .rank = rank,
          .working = check_.done() && stream_.feed->kept() && follower_.failure().empty() &&
                     !stream_.context.unsound && !lag_.lags(),
          .released = stream_.feed->kept().value_or(OffsetRange()).begin,
          .checking = check_.checking(),
          .knows_log = stream_.feed->kept().has_value(),
          .unsound = stream_.context.unsound,
          .room = room(),
          .takers = stream_.partners.counted_on(),
          .hides = !check_.done(),
          .unplanned = !stream_.feed->is_planned(),
          .term_entries = stands ? std::optional(term_entries) : std::nullopt,
          .heir = heir,
          .fill = stream_.context.fill,
          .mends = giver_.mends(),
          .inherits = stream_.context.inherits,
          .holders = stream_.partners.holders()};
}

bool StreamKeeper::asks_everyone() const {
  if (check_.needs_partners()) return true;
  // A deletion's own holes need no search, unless an earlier process left them.
  if (!stream_.partners.settled() || (deleting() && stream_.partners.waited())) return false;
  return !log::without(holes(), obtainable()).empty();
}

bool StreamKeeper::only_holds() const {
  return giver_.mends() && !is_moving() && start_check_.done() && !stream_.partners.has_part();
}

void StreamKeeper::announce(bool always, std::optional<uint64_t> deletions) {
  Holding news = holding();
  const HandOver order = giver_.under_way().value_or(HandOver());
  const std::tuple state(news.held, news.checking, news.room, order.entries);
  const bool to_heirs =
      always && !stream_.closed().empty() &&
      (announcements_++ % kSecondsPerHeirsRound == 0 || !stream_.partners.waited());
  const bool is_due = to_heirs || (always && !only_holds());
  if (std::exchange(announced_, state) == state && !is_due) return;
  const size_t first = always && asks_everyone() ? SIZE_MAX : to_heirs ? log::kLikelyArchivers : 0;
  news.deletions = deletions;
  for (const auto& [archiver, called] : stream_.partners.audience(first)) {
    news.calls = called;
    if (archiver != order.heir) stream_.context.port.send(archiver, Packet::of(news));
  }
  if (order.entries.empty()) return;
  news.calls = true;
  news.hands = order.entries;
  stream_.context.port.send(order.heir, Packet::of(news));
}

void StreamKeeper::drop_surplus() {
  const log::Ranges held = stream_.files.held();
  const log::Ranges safe = stream_.partners.surplus(
      stream_.partners.on_duty() ? log::in_both(held, stream_.closed()) : held);
  // Securing ends no chunk, so one that reaches past what is safe stays either way.
  has_surplus_ = first_extent_in(stream_.files, safe).has_value();
  if (!has_surplus_) return;
  dropping_as_ = standing();
  dropping_ = attempt(
      stream_.context.env,
      [directory = stream_.context.directory, &files = stream_.files, safe,
       instrument = stream_.instrument.name,
       frames = stream_.name == stream_.instrument.frame_stream()] {
        files.secure();
        const std::optional<Extent> extent = first_extent_in(files, safe);
        if (!extent) return;
        // Without its entry, nothing could show that a mark is of an undone history.
        if (frames) remove_finish_marks(*directory, instrument, extent->offsets);
        files.remove(*extent);
      },
      [](const std::string& failure) {
        if (!failure.empty()) spdlog::error("{}", failure);
      });
}

// It may be a last copy, so it stays until all that it could have is held again. No deletion would
// find it.
void StreamKeeper::drop_unreadable(Offset kept_from) {
  const std::optional<Offset> begin = stream_.files.last_unreadable();
  if (!begin) return;
  const log::Ranges safe =
      log::in_either(stream_.files.held(), stream_.partners.safest_elsewhere());
  if (log::run_end(safe, *begin) < std::max(kept_from, *begin + 1)) return;
  dropping_as_ = standing();
  dropping_ = attempt(
      stream_.context.env,
      [directory = stream_.context.directory, &files = stream_.files, at = *begin] {
        files.remove_unreadable(at);
      },
      [](const std::string& failure) {
        if (!failure.empty()) spdlog::error("{}", failure);
      });
}

log::Ranges StreamKeeper::missing(const log::Ranges& present) const {
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  const Partners& partners = stream_.partners;
  if (!kept || !check_.done() || !partners.on_duty()) return {};
  log::Ranges holes = log::gaps(present, {Offset{}, std::max(kept->begin, stream_.files.end())});
  if (holes.empty()) return holes;
  const log::Ranges& safe = partners.safest_elsewhere();
  const bool wants_all = partners.is_keeper() && stream_.context.roomy;
  return log::without(holes, wants_all ? log::in_both(stream_.closed(), safe) : safe);
}

log::Ranges StreamKeeper::inheritance(const log::Ranges& present) const {
  return check_.done() ? log::without(stream_.partners.handed(), present) : log::Ranges();
}

bool StreamKeeper::inherits_last_copies() const {
  return inherits() &&
         !log::without(stream_.partners.handed(), stream_.partners.safest_elsewhere()).empty();
}

log::Ranges StreamKeeper::holes() const {
  const log::Ranges all = missing(stream_.files.held());
  if (all.empty()) return {};
  const log::Ranges written_off = stream_.deleter.deletions().written_off(stream_.name);
  return log::without(all, log::without(written_off, obtainable()));
}

log::Ranges StreamKeeper::obtainable() const {
  const Offset kept_from = stream_.feed->kept().value_or(OffsetRange()).begin;
  const log::Ranges held = log::in_either(stream_.partners.held_by_any(), stream_.still_deleted());
  return log::in_either(held, {{kept_from, Offset::max()}});
}

std::optional<log::Ranges> StreamKeeper::elsewhere() const {
  const bool knows_log = stream_.feed->kept().has_value();
  if (!stream_.partners.settled()) return std::nullopt;
  // Any that does not speak may have the last copy.
  if (knows_log && stream_.partners.all_but(hides_nothing).empty()) return obtainable();
  if (!stream_.partners.waited() && (!knows_log || asks_everyone())) return std::nullopt;
  return log::Ranges{{Offset{}, Offset::max()}};
}

bool StreamKeeper::has_room_to_copy() const {
  const Room room = stream_.context.room_for(stream_.has_events);
  // If the last that can stand in filled up with old entries, saving would stop.
  const bool is_last = !stream_.partners.is_keeper() && !stream_.partners.has_standby();
  return room == Room::kPlenty || (room == Room::kLittle && !is_last);
}

log::Ranges StreamKeeper::repairable() const {
  if (deleting() || !has_room_to_copy()) return {};
  const log::Ranges written = stream_.files.written();
  log::Ranges holes = missing(written);
  if (!holes.empty())
    holes = log::without(holes, log::in_both(stream_.closed(), stream_.partners.mended()));
  holes = log::without(log::in_either(holes, inheritance(written)), {follower_.unwritten()});
  return holes.empty() ? holes : log::in_both(holes, obtainable());
}

bool StreamKeeper::filling() const {
  return !check_.done() || !stream_.partners.heard_all() ||
         !log::in_both(missing(stream_.files.held()), obtainable()).empty();
}

void StreamKeeper::add_to(Report& report) const {
  const std::string& name = stream_.name;
  std::vector<std::string>& problems = report.problems;
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  if (!kept) {
    if (!is_guest())
      problems.push_back(fmt::format("It has not heard from the log nodes of {}.", name));
  } else if (check_.needs_partners()) {
    problems.push_back(fmt::format(
        "It has entries of {} from another history than the log's. It needs an answer from "
        "every archiver to tell where they begin.",
        name));
  } else if (!check_.done()) {
    problems.push_back(fmt::format(
        "It has {} entries of {} and the log has {}. It shows them once they are found to agree. "
        "After a restore it waits for timing's next pulse, and then sets the newer ones aside.",
        stream_.files.end(), name, kept->end));
  }
  if (!follower_.failure().empty()) {
    problems.push_back(fmt::format("Archiving {} fails, and the log keeps it meanwhile: {}.", name,
                                   follower_.failure()));
  }
  if (const std::string trouble = stream_.feed->trouble(); !trouble.empty()) {
    problems.push_back(fmt::format("{}: {}", name, trouble));
  }
  if (follower_.stalled()) {
    problems.push_back(
        fmt::format("The archive's disk has stalled. The log keeps {} meanwhile.", name));
  }
  if (takeover_check_) {
    problems.push_back(fmt::format(
        "It has taken over {}, whose recent entries may have only one copy until it has caught up. "
        "{}",
        name, takeover_check_->awaited()));
  }
  const Partners& partners = stream_.partners;
  const log::Ranges held = stream_.files.held();
  const bool leaves = !partners.on_duty() && log::without(held, partners.surplus(held)).empty();
  report.metrics["archive_streams_needed"] += leaves ? 0 : 1;
  report.metrics["archive_streams_filling"] += filling() || !confirmed() || takeover_check_ ? 1 : 0;
  report.metrics["archive_damaged_total"] += static_cast<double>(stream_.files.damaged());

  const log::Ranges holes = this->holes();
  const log::Ranges lost =
      partners.heard_all() && !deleting() ? log::without(holes, obtainable()) : log::Ranges();
  report.metrics["archive_missing_entries"] += static_cast<double>(log::size_of(holes));
  report.metrics["archive_lost_entries"] += static_cast<double>(log::size_of(lost));
  const log::Ranges mended = log::in_both(stream_.closed(), partners.mended());
  if (deleting() && !holes.empty()) {
    problems.push_back(fmt::format(
        "It lacks {} entries of {}. It is deleting events, and then copies any that are to stay.",
        log::size_of(holes), name));
  } else if (holes != lost && log::without(holes, mended).empty()) {
    problems.push_back(fmt::format(
        "{} old entries of {} have too few copies, and other archivers are copying them.",
        log::size_of(holes), name));
  } else if (holes != lost) {
    problems.push_back(fmt::format("It lacks {} entries of {}, and {} them.",
                                   log::size_of(holes) - log::size_of(lost), name,
                                   has_room_to_copy() ? "is copying" : "has no room for"));
  }
  if (!lost.empty()) add_losses(lost, report);
}

// One that is cut off cannot tell a loss from its own plight, and so gives no advice.
void StreamKeeper::add_losses(const log::Ranges& lost, Report& report) const {
  const std::vector<Address> unheard = stream_.partners.all_but(hides_nothing);
  const std::string sequel =
      unheard.empty()
          ? fmt::format(
                "`halvard archive check {0}` names the runs. If no copy can be restored, "
                "`halvard archive write-off {0}` goes on without them.",
                stream_.instrument.name)
          : fmt::format("They may be safe: it has no word from {}{}.", unheard.front(),
                        unheard.size() > 1 ? fmt::format(" and {} more", unheard.size() - 1) : "");
  for (const OffsetRange& range : std::span(lost).first(std::min(lost.size(), kMaxLossesNamed))) {
    const auto [first, last] = stream_.files.reach_around(range);
    report.problems.push_back(
        fmt::format("Entries {} to {} of {}, from pulse {}{}, are in no archive that answers. {}",
                    range.begin, range.end - 1, stream_.name, first,
                    last == Pulse::max() ? " on" : fmt::format(" to {}", last), sequel));
  }
}

}  // namespace halvard::archive
