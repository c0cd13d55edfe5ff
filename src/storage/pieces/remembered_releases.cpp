#include "storage/pieces/remembered_releases.hpp"

#include <algorithm>

#include "formats/source_record.hpp"
#include "model/shares/stripe_names.hpp"

namespace halvard::pieces {
namespace {

constexpr const char* kReleasesNote = "pieces/released";

bool follows_from(const Release& release, const Record& record, uint32_t stripe) {
  return record.received_ns == release.records.received_ns &&
         record.listing.mark >= release.settled && record.listing.end(stripe) >= release.end;
}

}  // namespace

RememberedReleases::RememberedReleases(Env& env, const log::Roster& roster, store::Store& store)
    : env_(env), roster_(roster), store_(store) {
  note_own_stripes();
  const auto note = store.notes().find(kReleasesNote);
  if (note == store.notes().end()) return;
  for (const auto& [stripe, found] : decode<decltype(known_)>(note->second).value_or(known_)) {
    if (roster.keepers.contains(stripe) && found.records.count > Offset{}) verify(stripe, found);
  }
}

void RememberedReleases::verify(const std::string& stripe, const Release& found) {
  if (!log_) log_ = log::make_client(env_, roster_);
  verifying_[stripe] =
      log_->read({.stream = std::string(listing_stream(stripe)),
                  .from = found.records.count - 1,
                  .on_gone = [this, stripe](const std::string&) { verifying_.erase(stripe); }},
                 [this, stripe, found](const log::Delivery& entry) {
                   const std::optional<Record> record = decode<Record>(entry.head);
                   if (record && follows_from(found, *record, stripe_of(stripe)))
                     raise(stripe, found);
                   verifying_.erase(stripe);
                 });
}

void RememberedReleases::note_own_stripes() {
  for (const auto& [stream, layout] : roster_.layouts) {
    for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
      if (std::ranges::count(layout.stripes[stripe].keepers, env_.address()) == 0) continue;
      own_.insert(stripe_stream(stream, stripe));
    }
  }
}

void RememberedReleases::raise(const std::string& stripe, const Release& release) {
  Release& known = known_[stripe];
  const Release before = known;
  known.raise(release);
  // Older records may be deleted, so the note keeps up with them too.
  unsaved_ = unsaved_ || known != before;
}

void RememberedReleases::save() {
  if (std::exchange(unsaved_, false)) store_.set_note(kReleasesNote, encode(known_));
  if (verifying_.empty()) log_.reset();
}

}  // namespace halvard::pieces
