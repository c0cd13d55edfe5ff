#include "serve/offline/lost_pulses.hpp"

#include "formats/source_record.hpp"
#include "model/shares/stripe_names.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

LostPulses between_neighbours(const History& history, const std::string& stream,
                              store::OffsetRange hole) {
  Pulse begin;
  if (const auto before =
          hole.begin == Offset{} ? std::nullopt : history.find(stream, hole.begin - 1)) {
    const bool has_record = before->deleted == 0 && stream != history.instrument().frame_stream();
    begin = has_record ? head_of<Record>(*before, stream).closed : before->reach;
  }
  const std::optional<log::Entry> after = history.find(stream, hole.end);
  return {{begin, after ? after->reach : Pulse::max()}, begin};
}

/// Nothing if the records that list them are lost too.
std::optional<LostPulses> as_listed(History& history, const std::string& name,
                                    store::OffsetRange hole, Pulse from) {
  const std::string stream(pieces::listing_stream(name));
  const uint32_t stripe = pieces::stripe_of(name);
  LostPulses lost{{Pulse::max(), Pulse{}}, from};
  uint64_t left = hole.end - hole.begin;
  const auto take = [&](const Record& record, const log::Entry& /*entry*/) {
    if (record.listing.end(stripe) <= hole.begin) {
      lost.closed = record.closed;
    } else if (stripe < record.listing.pieces.size()) {
      lost.told = {std::min(lost.told.begin, record.pulse),
                   std::max(lost.told.end, record.pulse + 1)};
      --left;
    }
    return record.listing.end(stripe) >= hole.end;
  };
  try {
    if (find_entry<Record>(history, stream, from_pulse(history, stream, from), take) && left == 0)
      return lost;
  } catch (const Error&) {
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

LostPulses lost_pulses(History& history, const std::string& stream, store::OffsetRange hole) {
  const LostPulses around = between_neighbours(history, stream, hole);
  if (!pieces::is_stripe(stream)) return around;
  if (const auto listed = as_listed(history, stream, hole, around.closed)) return *listed;
  if (around.told.end != Pulse::max()) return around;
  // The stripe's last pieces are lost with their records, so the first later record bounds them.
  const std::string records(pieces::listing_stream(stream));
  Offset later = history.end(records);
  for (Offset earlier; earlier + 1 < later;) {
    const Offset middle = earlier + (later - earlier) / 2;
    const std::optional<log::Entry> entry = history.find(records, middle);
    const bool past =
        entry && entry->deleted == 0 &&
        head_of<Record>(*entry, records).listing.end(pieces::stripe_of(stream)) >= hole.end;
    (past ? later : earlier) = middle;
  }
  const std::optional<log::Entry> bound = history.find(records, later);
  return {{around.told.begin, bound ? bound->reach : Pulse::max()}, around.closed};
}

}  // namespace halvard::offline
