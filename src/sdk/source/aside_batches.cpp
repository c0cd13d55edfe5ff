#include "sdk/source/aside_batches.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace halvard::source {
namespace {

SpoolIdentity identity_in(const std::filesystem::path& spool) {
  try {
    return read_spool_identity(Bytes::copy_of(shell::read_file(spool / "identity")));
  } catch (const Error& error) {
    throw Error("{} is not a spool: {}", spool.string(), error.what());
  }
}

bool goes_on_from(const AsideGroup& group, const AsideRecord& record) {
  const Pulse pulse = pulse_of(record);
  // IDs that fall behind the watermark, or leap, may be where the next era began.
  const bool falls = record.cause == AsideRecord::kDoubtfulEra && pulse < group.closed;
  return group.cause == record.cause && group.life == record.spooled.place.life &&
         group.first_era == record.first_era && group.last_era == record.last_era && !falls &&
         pulse + kMaxOpenPulses >= group.pulses.end && pulse < group.pulses.end + kMaxOpenPulses;
}

}  // namespace

Pulse pulse_of(const AsideRecord& record) {
  const Batch& batch = record.spooled.batch;
  Pulse lowest = batch.has_events() ? batch.pulse : kPulseLimit;
  for (const Reading& reading : batch.readings) lowest = std::min(lowest, reading.pulse);
  for (const PulseInfo& info : batch.pulses) lowest = std::min(lowest, info.pulse);
  return lowest;
}

AsideBatches::AsideBatches(const std::filesystem::path& spool)
    : identity_(identity_in(spool)), files_(spool, identity_.id) {}

void AsideBatches::walk(const std::function<void(std::vector<Found>&)>& visit) {
  const shell::Descriptor lock(
      open(files_.directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock && flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("another command is working on {}", files_.directory().string());
  }
  saved_numbering_ = numbering_ = files_.read_numbering();
  groups_.clear();
  damaged_files_.clear();
  std::set<SpoolPlace> seen;
  for (const std::filesystem::path& file : files_.list()) {
    auto [records, is_damaged] = files_.read(file);
    if (is_damaged) damaged_files_.push_back(file.string());
    std::ranges::sort(records, {}, [](const AsideRecord& one) { return one.spooled.place; });
    std::vector<Found> found;
    for (AsideRecord& record : records) {
      if (!seen.insert(record.spooled.place).second) continue;
      const size_t group = add_to_a_group(record);
      found.push_back({std::move(record), group});
    }
    visit(found);
    std::vector<AsideRecord> kept;
    for (Found& one : found) {
      if (!one.is_done) kept.push_back(std::move(one.record));
    }
    if (!is_damaged && kept.size() < records.size()) replace(file, kept);
  }
}

void AsideBatches::replace(const std::filesystem::path& file,
                           const std::vector<AsideRecord>& kept) {
  if (numbering_ != saved_numbering_) {
    try {
      files_.write_numbering(numbering_);
    } catch (const Error&) {
      // A full disk has room for it only once a file is gone.
      files_.replace(file, kept);
      files_.write_numbering(numbering_);
    }
    saved_numbering_ = numbering_;
  }
  files_.replace(file, kept);
}

size_t AsideBatches::add_to_a_group(const AsideRecord& record) {
  const Batch& batch = record.spooled.batch;
  const Pulse pulse = pulse_of(record);
  const SpoolPlace place = record.spooled.place;
  auto& [starts, through] = numbering_;
  if (place > through || starts.empty()) {
    const auto last = groups_.find(starts.size());
    if (last == groups_.end() || !goes_on_from(last->second, record)) starts.push_back(place);
    through = place;
  }
  const size_t number =
      std::max<size_t>(std::ranges::upper_bound(starts, place) - starts.begin(), 1);
  if (!groups_.contains(number)) {
    groups_.emplace(number, AsideGroup{.cause = static_cast<AsideRecord::Cause>(record.cause),
                                       .life = record.spooled.place.life,
                                       .first_era = record.first_era,
                                       .last_era = record.last_era,
                                       .pulses = {pulse, pulse},
                                       .taken_ns = record.spooled.taken_ns});
  }
  AsideGroup& group = groups_.at(number);
  group.pulses = {std::min(group.pulses.begin, pulse), std::max(group.pulses.end, pulse + 1)};
  group.closed = std::max(group.closed, batch.closed);
  ++group.batches;
  group.events += record.spooled.events();
  return number;
}

}  // namespace halvard::source
