#pragma once

// What operators have had deleted. Every archiver of an instrument keeps the whole list, so that
// neither repair nor the log brings those events back.

#include <map>
#include <string>
#include <vector>

#include "base/pulse_ranges.hpp"
#include "formats/late_part.hpp"
#include "storage/archive/chunk.hpp"
#include "storage/log/landmark.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::archive {

/// What the history of orders needs, beyond the rest of a deletion.
struct Listing {
  /// Random, and shared by the deletions of one order.
  uint64_t id = 0;
  std::string detail;
  MSGPACK_DEFINE(id, detail)
};

/// Which of a run's late events a deletion takes. It spares those that came later.
struct LateBound {
  /// The run's first pulse. Late events of earlier ones are in no run, and all go.
  Pulse from;
  /// By a source's stream. One that is not here keeps all.
  std::map<std::string, LateReach, std::less<>> reach;
  /// By stream, how many of the run's late events lie within its reach, at least. From level 4 on
  /// it has the streams of which no file holds them all, since nothing else says that then.
  std::map<std::string, uint64_t, std::less<>> unfiled;
  auto operator<=>(const LateBound&) const = default;

  /// Archivers of two releases compare their lists by the bytes.
  void msgpack_pack(auto& packer) const {
    unfiled.empty() ? msgpack::type::make_define_array(from, reach).msgpack_pack(packer)
                    : msgpack::type::make_define_array(from, reach, unfiled).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    msgpack::type::make_define_array(from, reach, unfiled).msgpack_unpack(packed);
  }
};

/// What is left of many orders. See `deletion_summary.hpp`.
struct Summary {
  PulseRanges pulses;
  /// The numbers of their runs.
  log::Ranges runs;
  bool operator==(const Summary&) const = default;
  MSGPACK_DEFINE(pulses, runs)
};

/// The part of an order that full disks keep from being carried out at once. It stands for as long
/// as a stopped run waits for events, and deletes more whenever the archives are full.
struct Standing {
  /// With none, it stands for every run that had ended by `past`.
  RunId run = kNoRun;
  /// Those that had passed when it was given, and so are known to be the run's or in no run.
  PulseRanges pulses;
  Pulse past;
  bool abandons_backfills = false;
  auto key() const { return std::tuple(run, past, abandons_backfills); }
  MSGPACK_DEFINE(run, pulses, past, abandons_backfills)
};

/// An order to delete the raw events of pulses that have been counted, or to do without entries
/// that are lost.
struct Deletion {
  /// The run that they belong to, if any.
  RunId run = kNoRun;
  Pulse begin;
  /// One past the last.
  Pulse end;
  std::string by;
  /// If it names a stream, it covers no pulses, and writes these entries off.
  std::string stream;
  OffsetRange entries;
  /// An entry of the timing stream by which its pulses had passed. In a history without that entry
  /// the order was never given.
  std::optional<log::Landmark> landmark;
  /// Present if the history of orders may lack it.
  std::optional<Listing> listing;
  /// If it names a source's stream, the other sources keep their events. If it names the frame
  /// stream, it covers no pulses, and the frames among `entries` lose their bins.
  std::string only;
  /// Without it, a run's late events go if they came before `given_at`. Those of no run all go.
  std::optional<LateBound> late;
  /// How far frames had got when it was given.
  Pulse given_at;
  /// If it stands for many orders, this has their pulses, and `begin` and `end` are where those
  /// end.
  std::optional<Summary> summary;
  /// As in the landmark's `Ordered`, from level 4 on. A restore undoes all that share it, or none.
  Offset writer_from;
  /// From level 4 on. With it, the order covers no pulses by itself.
  std::optional<Standing> standing;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.run, it.begin, it.end, it.by, it.stream, it.entries,
                                            it.landmark, it.listing, it.only, it.late, it.given_at,
                                            it.summary, more...);
  }
  /// As for a `LateBound`.
  void msgpack_pack(auto& packer) const {
    if (standing) return fields(*this, writer_from, standing).msgpack_pack(packer);
    writer_from == Offset{} ? fields(*this).msgpack_pack(packer)
                            : fields(*this, writer_from).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, writer_from, standing).msgpack_unpack(packed);
  }

  bool covers(Pulse pulse) const {
    return summary ? contains(summary->pulses, pulse) : begin <= pulse && pulse < end;
  }

  /// `name` is that of a source's stream, or of one of its stripes.
  bool applies_to(std::string_view name) const;

  bool takes_bins() const { return stream.empty() && entries.begin < entries.end; }

  /// Whether it is of that run, and not of another that had its number before a restore.
  bool is_of(RunId id, PulseRange pulses) const {
    if (summary) return log::contains(summary->runs, Offset{id}) && covers(pulses.begin);
    return run == id && begin <= pulses.begin && (end > pulses.begin || end == pulses.end);
  }
  auto key() const {
    return std::tuple(end, begin, run, stream, entries.begin, entries.end, only, late,
                      summary ? std::optional(std::pair(by, writer_from)) : std::nullopt,
                      standing ? std::optional(standing->key()) : std::nullopt);
  }
};

/// In the order of their keys, each once.
struct Deletions {
  std::vector<Deletion> all;
  /// Those that this archive has yet to carry out. None is a summary of pulses.
  std::vector<Deletion> pending;
  /// By stream, what was held when they were last carried out. A backup may have filled the holes.
  std::map<std::string, log::Ranges> walked;
  /// By stream, the sizes of the last chunks at their edges. A backup may have put older versions
  /// back.
  std::map<std::string, std::map<Chunk::Key, uint64_t>> edges;
  /// By a stream that may have late events, the holes that carrying out `pending` has made. Earlier
  /// releases did not say.
  std::optional<std::map<std::string, log::Ranges>> removed;
  /// The `fingerprint` of each of the last batches of late events that this archive has deleted. A
  /// restore undoes their order, and the restored log may still have them.
  std::vector<uint64_t> late_batches;
  /// Every order had been given by this time. It is 0 if 69582fe8 saved the list.
  int64_t saved_ns = 0;
  MSGPACK_DEFINE(all, pending, walked, edges, removed, late_batches, saved_ns)

  /// Returns whether that changes the list. What it deletes beyond the others is then pending.
  bool add(const Deletion& deletion);
  /// The same number in every archive that knows the same deletions.
  uint64_t digest() const;
  log::Ranges written_off(const std::string& stream) const;
  /// The order's pulses, with those next to them of which the stream's events are deleted too.
  PulseRange stretch_around(const Deletion& order, std::string_view stream) const;
  /// Whether an entry of a source has events that are deleted.
  bool covers(std::string_view stream, const log::Entry& entry) const;
  /// Whether an entry that is about to go, or to lose its events, has none that are to stay.
  bool claim(std::string_view stream, const log::Entry& entry);
  /// Takes the events out of an entry of a source, if they are deleted. Returns whether it did.
  bool strip(std::string_view stream, log::Entry& entry) const;
  /// The same for the bins of an entry of the frame stream. A run's totals stay.
  bool strip_bins(std::string_view stream, log::Entry& entry) const;
};

/// Both block. A list that is missing or damaged is empty, until a partner sends its own.
Deletions load_deletions(FileSystem& files, const Path& archive, const std::string& instrument);
void save_deletions(FileSystem& files, const Path& archive, const std::string& instrument,
                    const Deletions& deletions);

}  // namespace halvard::archive
