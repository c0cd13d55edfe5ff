#include "storage/archive/disk_space.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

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

}  // namespace

DiskSpace::DiskSpace(const Options& options, Context& context, Keepers& keepers)
    : options_(options), context_(context), keepers_(keepers) {
  set_room(directory_->files->free_bytes(directory_->path));
  try_disk_later();
}

void DiskSpace::tick(bool is_deleting) {
  const auto written = context_.written_bytes - std::exchange(counted_, context_.written_bytes);
  bytes_per_second_ += (static_cast<double>(written) - bytes_per_second_) / 8;
  move_horizon(env_.now());
  if (!measuring_.waiting()) measure(is_deleting);
}

bool DiskSpace::is_full() const {
  return starved() || (context_.room_for(true) == Room::kNone && takes_events());
}

bool DiskSpace::starved() const {
  return std::ranges::any_of(keepers_, [](const auto& keeper) { return keeper.second.starved(); });
}

bool DiskSpace::takes_events() const {
  return std::ranges::any_of(keepers_, [](const auto& keeper) {
    return keeper.second.stream().has_events && keeper.second.stream().partners.on_duty();
  });
}

// With itself. Those that are retired take no new events.
uint64_t DiskSpace::count_sharers() const {
  const log::Roster& roster = options_.roster;
  return 1 + std::ranges::count_if(roster.archivers, [&](const Address& other) {
           return options_.shares_disk && other != env_.address() &&
                  !roster.retired_archivers.contains(other) && options_.shares_disk(other);
         });
}

// The log is left its share of recent entries.
void DiskSpace::move_horizon(Instant now) {
  const uint64_t kept = options_.kept_in_log_bytes;
  while (!ticks_.empty() &&
         (context_.written_bytes - ticks_.front().second > kept || ticks_.size() > kMaxTicksKept)) {
    ticks_.pop_front();
    context_.horizon = ticks_.empty() ? now : ticks_.front().first;
  }
  ticks_.emplace_back(now, context_.written_bytes);
}

// A trial that hangs holds the scrubber up, and so is noticed too.
void DiskSpace::try_disk_later() {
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

// Enough to write the largest chunk again, which has passed the limit by one batch at most.
uint64_t DiskSpace::ballast_bytes() const {
  return std::min(directory_->bytes(), options_.chunk_limits.bytes * 3 / 2) + kDeletionExtraBytes;
}

// It runs behind the writes that were queued before it, and those queued since are not counted
// yet, so the limit can be passed by a second's writes.
void DiskSpace::measure(bool is_deleting) {
  const auto found = std::make_shared<std::pair<uint64_t, bool>>();
  const auto notes = std::make_shared<std::vector<Path>>();
  measuring_ = attempt(
      env_,
      [directory = directory_, found, notes, logs = options_.log_beside.directory,
       ballast = is_deleting ? 0 : ballast_bytes()] {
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

uint64_t DiskSpace::share_of_room() const {
  if (options_.roster.retired_archivers.contains(env_.address())) return 0;
  return share_bytes_ - std::min(share_bytes_, directory_->bytes());
}

void DiskSpace::set_room(uint64_t free_bytes) {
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

void DiskSpace::add_to(Report& report) const {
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
  if (damage_check_.has_notes()) {
    report.problems.emplace_back(
        "It is checking files that it shares with a log node, which found damage in them.");
  }
  if (has_set_aside_) {
    report.problems.push_back(fmt::format(
        "It held entries of another history than the log's, as after a restore. They are in {}. "
        "Move that away or delete it.",
        directory_->set_aside().string()));
  }
  report.metrics["archive_used_bytes"] = static_cast<double>(directory_->bytes());
  report.metrics["archive_free_bytes"] = room;
  report.metrics["archive_free_share_bytes"] = static_cast<double>(share_of_room());
  report.metrics["archive_written_bytes_total"] = static_cast<double>(context_.written_bytes);
}

}  // namespace halvard::archive
