#pragma once

#include <array>
#include <optional>
#include <span>

#include "model/instrument/instrument.hpp"
#include "storage/log/client.hpp"

namespace halvard::pieces {

/// An instrument's detectors have about one stripe for each log node, and at most this many.
inline constexpr size_t kStripesPerInstrument = 16;

/// The first share of each of a source's own stripes. A stripe is the shares of one or more whole
/// nodes, if there are enough. `copies` is as in `Layout`.
std::vector<Share> stripe_starts(const Instrument& instrument, SourceIndex source, size_t logs,
                                 uint32_t copies);

/// With its spare ones. It must never fall, since only planned stripes are archived.
size_t stripe_count(const Instrument& instrument, SourceIndex source, size_t logs);

/// Those for every number of log nodes.
std::vector<size_t> stripe_counts(const Instrument& instrument, SourceIndex source);

/// Whether two descriptions of the same sources give each as many stripes, on any number of hosts.
bool has_same_stripes(const Instrument& one, const Instrument& other);

/// For each of its own stripes, the nodes that are home to its shares.
std::vector<std::vector<uint32_t>> stripe_nodes(const Instrument& instrument, SourceIndex source,
                                                size_t logs, uint32_t copies);

/// Whether there are more log nodes than a source has stripes. Then a stripe's first two keepers
/// need not be neighbours in the ring.
bool is_wide(const log::Roster& roster);

/// The places in `roster.logs` of a stripe's keepers, if the first is at `home`. On a wide roster
/// `second` is taken, unless it is more crowded than the usual one.
std::array<size_t, kCopies> keepers_from(size_t home, const log::Roster& roster, size_t turn,
                                         std::optional<size_t> second = {});

/// Without the sources that it has retired, or has yet to add.
uint32_t detector_shares(const Instrument& instrument);

/// The node that is home to a share.
uint32_t home_node(const Instrument& instrument, SourceIndex source, Share share);

/// Adds the layout of each of an instrument's streams of events to `roster`. Without archivers
/// there are no stripes. `beside` has, for each node, the place in `roster.logs` of a log node on
/// its machine, if that is known. `turn` differs between instruments, and spreads them over the log
/// nodes. `seconds` may have, for each node, the second keeper of the stripes that begin with it.
void plan_stripes(log::Roster& roster, const Instrument& instrument,
                  std::span<const std::optional<size_t>> beside, size_t turn,
                  std::span<const std::optional<size_t>> seconds = {}, uint32_t copies = kQuorum);

/// Whether a source may send pieces of this stream. That of an instrument which has left the
/// facility file has a layout without hosts.
bool takes_pieces(const log::Roster& roster, std::string_view stream);

/// Those that keep a stripe, and then the one that stands in for them.
const std::vector<Address>& archivers_of(const log::Roster& roster, const std::string& stripe);

}  // namespace halvard::pieces
