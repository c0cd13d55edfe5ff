#include "storage/archive/stream.hpp"

#include "formats/frame_commit.hpp"
#include "formats/log_slicing.hpp"
#include "storage/archive/marks.hpp"

namespace halvard::archive {
namespace {

void mark_finished_runs(const Directory& directory, const std::string& instrument,
                        std::span<const log::Entry> entries) {
  for (const log::Entry& entry : entries) {
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (!commit || !commit->finished) continue;
    save_mark(*directory.files, finish_mark(directory.path, instrument, commit->finished->plan.id),
              encode_rope(entry.offset));
  }
}

}  // namespace

void remove_finish_marks(const Directory& directory, const std::string& instrument,
                         OffsetRange entries) {
  FileSystem& files = *directory.files;
  const Path marks = marks_directory(directory.path, instrument);
  for (const std::string& name : files.list(marks)) {
    if (!name.ends_with(".finished")) continue;
    const std::optional<Offset> place = store::load_value<Offset>(files, marks / name);
    if (place && log::contains({entries}, *place)) files.remove(marks / name);
  }
  files.make_directory(marks);
  files.sync_directory(marks);
}

log::Ranges Stream::still_deleted() const {
  const auto shows_all = [](const Holding& word) { return !word.hides; };
  if (unproven_mark.deleted == 0 || !partners.all_but(shows_all).empty()) return {};
  const Offset kept_from = feed->kept().value_or(OffsetRange()).begin;
  return log::gaps(log::in_either(partners.held_by_any(), {{kept_from, Offset::max()}}),
                   {unproven_mark.offset, unproven_mark.end()});
}

void Stream::fetch(OffsetRange range, Pending& handle, log::OnFetched done) {
  if (const log::Ranges gone = log::in_both(still_deleted(), {range});
      log::contains(gone, range.begin)) {
    const log::Entry mark{
        .offset = range.begin,
        .reach = std::min(unproven_mark.reach, files.reach_around(gone.front()).second),
        .deleted = gone.front().end - range.begin};
    handle = context.env.after({}, std::bind_front(std::move(done), std::vector{mark}));
    return;
  }
  log::OnFetched ask_partner = [this, range, &handle, done](auto from_feed) {
    if (from_feed && !from_feed->empty()) return done(std::move(from_feed));
    const std::optional<Address> holder = partners.holder_of(range.begin, context.env.random());
    if (!holder) return done(partners.heard_all() ? from_feed : std::nullopt);
    handle = context.port.fetch_from(*holder, name, range, done);
  };
  const OffsetRange kept = feed->kept().value_or(OffsetRange());
  if (log::contains({kept}, range.begin)) {
    handle = feed->fetch({range.begin, std::min(range.end, kept.end)}, std::move(ask_partner));
  } else {
    handle = context.env.after({}, std::bind_front(ask_partner, std::vector<log::Entry>()));
  }
}

bool Stream::admit(std::span<log::Entry> entries) const {
  size_t bytes = 0;
  size_t event_bytes = 0;
  // What is left of deleted events needs no reserve. The log may have taken that, and gives their
  // room back only once this is archived.
  const std::vector<Deletion>& orders = deleter.deletions().all;
  const Pulse deleted_end = has_events && !orders.empty() ? orders.back().end : Pulse{};
  const bool has_bins = name == instrument.frame_stream() && deleter.checked();
  for (log::Entry& entry : entries) {
    if (has_bins) deleter.deletions().strip_bins(name, entry);
    if (has_events && !deleter.checked() && deleter.deletions().covers(name, entry)) return false;
    if (has_events && !deleter.deletions().strip(name, entry)) event_bytes += entry.body.size();
    if (!entry.body.empty() || entry.reach >= deleted_end) bytes += log::weight(entry);
  }
  return event_bytes <= context.room_bytes && bytes <= context.reserve_bytes;
}

Pending Stream::write(std::vector<log::Entry> entries, bool secure,
                      std::function<void(const std::string&)> done) {
  size_t bytes = 0;
  for (const log::Entry& entry : entries) bytes += log::weight(entry);
  context.room_bytes -= std::min(context.room_bytes, bytes);
  context.reserve_bytes -= std::min(context.reserve_bytes, bytes);
  context.written_bytes += bytes;
  Leads leads;
  if (!entries.empty()) leads = feed->take_leads({entries.front().offset, entries.back().end()});
  return attempt(
      context.env,
      [directory = context.directory, &files = files, entries = std::move(entries),
       leads = std::move(leads), secure, hurried = bytes >= kMaxWaitingBytes * 3 / 4,
       instrument = instrument.name, frames = name == instrument.frame_stream()] {
        if (frames) mark_finished_runs(*directory, instrument, entries);
        files.set_hurried(hurried);
        files.write(entries, origins_of(entries, leads, *directory->files));
        if (secure) files.secure();
      },
      std::move(done));
}

}  // namespace halvard::archive
