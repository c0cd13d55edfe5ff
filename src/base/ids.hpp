#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <limits>
#include <type_traits>

namespace halvard {

/// A position in some sequence. Positions in different sequences do not mix.
template <class Tag, class Number>
struct Ordinal {
  Number value = 0;

  static constexpr Ordinal max() { return {std::numeric_limits<Number>::max()}; }

  constexpr auto operator<=>(const Ordinal&) const = default;
  constexpr Ordinal operator+(Number steps) const { return {value + steps}; }
  constexpr Ordinal operator-(Number steps) const { return {value - steps}; }
  constexpr Number operator-(Ordinal earlier) const { return value - earlier.value; }
  constexpr Ordinal& operator++() {
    ++value;
    return *this;
  }
};

/// A pulse ID, as given by the timing system. In the log, and for all that read it, the bits above
/// the ID hold its era, so that pulses only rise. Users are shown `id_of`, which is what it prints.
using Pulse = Ordinal<struct PulseTag, uint64_t>;
/// How often the instrument's timing had been restarted.
using Era = uint32_t;
inline constexpr unsigned kPulseIdBits = 53;
/// The one after it must begin below `Pulse::max()`.
inline constexpr Era kLastEra = 2046;

constexpr Era era_of(Pulse pulse) {
  return static_cast<Era>(pulse.value >> kPulseIdBits);
}
constexpr uint64_t id_of(Pulse pulse) {
  return pulse.value % (uint64_t{1} << kPulseIdBits);
}
constexpr Pulse in_era(Era era, Pulse id) {
  return id + (uint64_t{era} << kPulseIdBits);
}
/// The last pulse up to this one whose ID is a multiple of `interval`.
constexpr Pulse round_down(Pulse pulse, uint64_t interval) {
  return pulse - id_of(pulse) % interval;
}

/// An entry's position in its stream. Offsets start at 0 and run on across segments.
using Offset = Ordinal<struct OffsetTag, uint64_t>;
/// A segment's position in its stream's chain.
using Epoch = Ordinal<struct EpochTag, uint64_t>;
/// A share's number within its stream.
using Share = Ordinal<struct ShareTag, uint32_t>;

/// A source's position in its instrument's description.
using SourceIndex = uint32_t;
/// Runs count from 1 in each instrument.
using RunId = uint64_t;
inline constexpr RunId kNoRun = 0;
/// Names one binning for good: a rebinned histogram keeps its name and gets a new id.
using HistogramId = uint32_t;

}  // namespace halvard

template <class Tag, class Number>
struct fmt::formatter<halvard::Ordinal<Tag, Number>> : fmt::formatter<Number> {
  auto format(halvard::Ordinal<Tag, Number> ordinal, fmt::format_context& context) const {
    if constexpr (std::is_same_v<decltype(ordinal), halvard::Pulse>) ordinal.value = id_of(ordinal);
    return fmt::formatter<Number>::format(ordinal.value, context);
  }
};
