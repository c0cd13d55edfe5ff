#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "serve/api/curve.hpp"
#include "serve/api/shape.hpp"

namespace halvard::gateway {

/// Which of a run's events.
enum class RunPart : uint8_t { kOnTime, kLate, kAll };
const char* name_of(RunPart part);

/// Which windows a view sums.
struct Span {
  enum class Kind : uint8_t {
    /// The newest windows that hold `number` pulses, without those that skipped IDs have aged.
    kSliding,
    /// Run `number`, or with `kNoRun` the newest.
    kRun,
    /// The windows that begin at or after `from`, and before `to`.
    kRange,
    /// The finished runs whose field `scan` is `scan`.
    kScan,
  };
  Kind kind = Kind::kSliding;
  uint64_t number = 1;
  Pulse from;
  Pulse to = Pulse::max();
  RunPart part = RunPart::kOnTime;
  std::string scan;

  bool bounded() const { return to != Pulse::max(); }
  bool is_of_runs() const { return kind == Kind::kRun || kind == Kind::kScan; }
  auto operator<=>(const Span&) const = default;
};

/// What a CSV file's counts are divided by.
struct Normalisation {
  bool by_charge = false;
  std::optional<SourceIndex> by_monitor;
};

/// What a caller wants to see; docs/reference/api.md gives the meaning of each field.
struct View {
  static constexpr uint32_t kAll = std::numeric_limits<uint32_t>::max();

  std::string histogram;
  Span span;
  /// Of a range's pulses, which are plain IDs until `place_in_era`.
  std::optional<Era> era;
  std::optional<HistogramId> binning;
  std::optional<uint32_t> bank;
  uint32_t x = 0;
  uint32_t y = 0;
  uint32_t width = kAll;
  uint32_t height = kAll;
  uint32_t columns = kAll;
  uint32_t rows = kAll;
  bool coarse = false;
  /// Wants the last two axes, summed over the groups, and over these bins of the first of three
  /// axes.
  bool map = false;
  uint32_t layer = 0;
  uint32_t layers = kAll;
  std::optional<Shape> region;
  /// Wants the pixels that were masked during the sum, and not its cells.
  bool mask = false;
  /// Wants every pixel's place during the sum, or a curve, and not its cells.
  bool places = false;
  std::optional<Recipe> curve;
  /// How many of a region's windows to list.
  uint32_t windows = 50;

  /// A download may be as large as the histogram.
  bool download = false;
  std::optional<Normalisation> csv;

  /// Puts a range in its era, or else in `present`.
  void place_in_era(Era present);
  /// Equal for live views that give the same pictures.
  std::string key() const;
};

/// These throw a `Refusal` for what the caller got wrong.
View parse_view(const Instrument& instrument, const Json& json);
Normalisation parse_normalisation(const Instrument& instrument, std::string_view text);

}  // namespace halvard::gateway
