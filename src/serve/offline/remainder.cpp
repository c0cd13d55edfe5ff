#include "serve/offline/remainder.hpp"

#include "model/shares/stripe_names.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

bool has_lost_its_events(const History& history, const std::string& stream, const log::Entry& entry,
                         const Record& record) {
  const pieces::Listing& listing = record.listing;
  for (uint32_t stripe = 0; stripe < listing.pieces.size(); ++stripe) {
    const auto piece = history.find(pieces::stripe_stream(stream, stripe), listing.number(stripe));
    // One that is only missing is not deleted.
    if (piece && piece->body.empty()) return true;
  }
  return listing.pieces.empty() && entry.body.empty();
}

}  // namespace

DeletedStart deleted_start_of(History& history, const Run& run, SourceIndex source) {
  const std::string stream = history.instrument().stream_of(source);
  const PulseRange doubted{run.begin(), std::min(run.end(), run.remainder.value().whole_from)};
  store::OffsetRange rest = from_pulse(history, stream, run.begin());
  Offset end = rest.begin;
  Pulse reach;
  while (rest.begin < rest.end) {
    const std::optional<log::Entry> mark = history.find(stream, rest.begin);
    if (mark && mark->deleted > 0) {
      end = rest.begin = mark->end();
      reach = mark->reach;
      continue;
    }
    for (const log::Entry& entry : history.read(stream, rest.begin, rest.end, Detail::kDigest)) {
      const auto record = head_of<Record>(entry, stream);
      ++rest.begin;
      // A mark's reach may be of the history that was undone.
      reach = std::min(reach, entry.reach);
      if (record.events > 0 && record.gaps.late == 0 && doubted.contains(record.pulse) &&
          has_lost_its_events(history, stream, entry, record)) {
        end = rest.begin;
        reach = entry.reach;
      }
      if (record.closed < doubted.end) continue;
      rest.end = rest.begin;
      break;
    }
  }
  return {end,
          {run.begin(), std::clamp(reach, doubted.begin, std::max(doubted.begin, doubted.end))}};
}

}  // namespace halvard::offline
