#include <algorithm>
#include <deque>
#include <future>

#include "recount/entries.hpp"
#include "recount/run.hpp"

namespace halvard::recount {
namespace {

/// A piece is a few large reads from the disk, however many events its source has in a pulse.
constexpr double kPieceEvents = 2e6;
constexpr double kMaxPieceEntries = 1024;
constexpr size_t kPiecesAhead = 4;

}  // namespace

std::vector<Piece> pieces_of(const Run& run, SourceIndex source) {
  std::vector<Piece> pieces;
  const auto [begin, end] = run.entries.at(source);
  const std::vector<Tallies>& tallies = run.summary.exposure.tallies;
  const uint64_t events = source < tallies.size() ? tallies[source].saved : 0;
  if (run.deleted_by && begin == end && events > 0) {
    throw Error("the raw events of run {} were deleted by {}", run.summary.plan.id,
                *run.deleted_by);
  }
  const auto entries = static_cast<uint64_t>(
      std::clamp(kPieceEvents * static_cast<double>(end - begin) / static_cast<double>(events + 1),
                 1.0, kMaxPieceEntries));
  for (Offset offset = begin; offset < end; offset = offset + entries) {
    pieces.push_back({source, offset, std::min(offset + entries, end)});
  }
  return pieces;
}

void read_piece(History& history, const Run& run, const Piece& piece, const Visit& visit,
                const Visit& on_gaps) {
  const auto outside = [&](Pulse pulse) { return pulse < run.begin() || pulse >= run.end(); };
  const std::string stream = history.instrument().stream_of(piece.source);
  std::vector<std::pair<Record, Bytes>> records;
  std::vector<pieces::Listing> listings;
  find_entry<Record>(
      history, stream, {piece.begin, piece.end}, [&](Record& record, const log::Entry& entry) {
        listings.push_back(visit && !outside(record.pulse) ? record.listing : pieces::Listing());
        records.emplace_back(std::move(record), entry.body);
        return false;
      });
  const std::vector<Bytes> listed = history.read_pieces(stream, listings);
  for (size_t index = 0; index < records.size(); ++index) {
    auto& [record, body] = records[index];
    if (!listed[index].empty()) body = listed[index];
    const bool late = record.gaps.late > 0;
    if (on_gaps && !record.gaps.empty()) {
      if (outside(record.gaps_at)) record.gaps.left_out = 0;
      for (PulseRange& range : record.gaps.not_live) range = run.recorded_part(range);
      on_gaps(record, {});
    }
    std::erase_if(record.readings, [&](const Reading& reading) { return outside(reading.pulse); });
    const Bytes blocks = late || outside(record.pulse) ? Bytes() : body;
    if (outside(record.pulse)) record.events = 0;
    if (visit && (record.events > 0 || !blocks.empty() || !record.readings.empty())) {
      visit(record, blocks);
    }
  }
}

void read_source(History& history, const Run& run, SourceIndex source, const Visit& visit) {
  using Entries = std::vector<std::pair<Record, Bytes>>;
  const auto load = [&](const Piece& piece) {
    Entries entries;
    read_piece(history, run, piece, [&](const Record& record, const Bytes& blocks) {
      entries.emplace_back(record, blocks);
    });
    return entries;
  };
  const std::vector<Piece> pieces = pieces_of(run, source);
  std::deque<std::future<Entries>> loading;
  for (auto next = pieces.begin(); next != pieces.end() || !loading.empty(); loading.pop_front()) {
    while (next != pieces.end() && loading.size() < kPiecesAhead) {
      loading.push_back(std::async(std::launch::async, load, *next++));
    }
    for (const auto& [record, blocks] : loading.front().get()) visit(record, blocks);
  }
}

std::vector<Reading> readings_before(History& history, const Run& run) {
  std::vector<Reading> readings;
  if (run.windows.empty()) return readings;
  const std::string stream = history.instrument().frame_stream();
  find_entry<Commit>(history, stream, from_pulse(history, stream, run.begin()),
                     [&](Commit& commit, const log::Entry&) {
                       const std::optional<Frame>& frame = commit.frame;
                       if (!frame || !frame->is_last() || frame->window.begin != run.begin()) {
                         return commit.finished && commit.finished->plan.id == run.summary.plan.id;
                       }
                       readings = frame->in_force;
                       return true;
                     });
  return readings;
}

}  // namespace halvard::recount
