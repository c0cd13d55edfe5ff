#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/levels.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

inline constexpr uint32_t kMaxPixels = 1U << 24;
inline constexpr uint32_t kMaxBanks = 1024;
inline constexpr uint32_t kMaxSources = 256;
inline constexpr uint32_t kMaxSensors = 1024;
inline constexpr uint32_t kMaxHistograms = 32;
inline constexpr uint32_t kMaxAxes = 3;
inline constexpr uint32_t kMaxCuts = 8;
inline constexpr uint32_t kMaxAxisBins = 1U << 20;
inline constexpr uint32_t kMaxHistogramBins = 1U << 24;
/// Over all of an instrument's histograms, and over all the binnings that one run has had. A run's
/// totals travel as one message, and at 4 bytes a bin these fill three quarters of the largest.
inline constexpr uint32_t kMaxTotalBins = 3U << 24;
/// In a mask or a region.
inline constexpr uint32_t kMaxRanges = 1U << 16;

/// In order, the banks that have a pixel in the histogram.
std::vector<uint32_t> banks_of(const Instrument& instrument, const HistogramSpec& spec);

// Each returns the cause, fit to show to a user, or nothing if all is well.

/// Ranges may overlap, come in any order and span gaps, but each must hold at least one pixel.
[[nodiscard]] std::optional<std::string> check_ranges(const Instrument& instrument,
                                                      std::span<const PixelRange> ranges);
/// Whether a cluster at that format level can count it.
[[nodiscard]] std::optional<std::string> check_level_for(const HistogramSpec& spec, Level level);
/// The part of `check_histogram` that no revision of the description can change.
[[nodiscard]] std::optional<std::string> check_histogram_form(const Instrument& instrument,
                                                              const HistogramSpec& spec);
/// The rest of it, for a histogram whose form is right.
[[nodiscard]] std::optional<std::string> check_histogram_geometry(const Instrument& instrument,
                                                                  const HistogramSpec& spec);
/// Ignores the histogram's id.
[[nodiscard]] std::optional<std::string> check_histogram(const Instrument& instrument,
                                                         const HistogramSpec& spec);
/// The limits on all histograms together.
[[nodiscard]] std::optional<std::string> check_sizes(const Instrument& instrument,
                                                     const Settings& settings);
/// Checks every histogram and the mask, that names and ids are distinct, and the sizes.
[[nodiscard]] std::optional<std::string> check_settings(const Instrument& instrument,
                                                        const Settings& settings);

}  // namespace halvard
