#include "model/instrument/tzero.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "model/instrument/geometry.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/needs.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

/// No moderator's pulse is nearly so short.
constexpr double kNegligibleUs = 0.5;

}  // namespace

bool may_pass_over_calibration(const HistogramSpec& spec) {
  return spec.monitor.empty() && std::ranges::any_of(spec.axes_and_cuts(), [](const Axis& axis) {
           return (needs_of(axis) & kNeedPath) != 0 || axis.quantity == Quantity::kQ;
         });
}

bool passes_over_calibration(const Instrument& instrument, const HistogramSpec& spec) {
  return std::ranges::any_of(spec.axes_and_cuts(), [&](const Axis& axis) {
    return (needs_of(axis) & kNeedPath) != 0 ||
           (axis.quantity == Quantity::kQ && instrument.energy);
  });
}

std::optional<std::string> note_on_tzero(const Instrument& instrument, const HistogramSpec& spec) {
  if (!passes_over_calibration(instrument, spec)) return std::nullopt;
  const double delay_us = instrument.emission_delay_us;
  for (const uint32_t bank : banks_of(instrument, spec)) {
    const Bytes table = difc_table(instrument, bank);
    std::array<double, 3> terms{};
    if (table.size() != instrument.banks[bank].pixels() * sizeof terms) continue;
    double furthest = delay_us;
    for (size_t at = 0; at < table.size(); at += sizeof terms) {
      std::memcpy(&terms, table.data() + at, sizeof terms);
      if (terms[2] != 0 && std::abs(terms[2] - delay_us) > std::abs(furthest - delay_us))
        furthest = terms[2];
    }
    if (std::abs(furthest - delay_us) <= kNegligibleUs) continue;
    return fmt::format(
        "Bank '{}' has a TZERO of as much as {:.4g} us, which holds only for d-spacing and for Q = "
        "2 "
        "pi / d. The other axes of '{}' go by 'emission_delay_us', which is {:g}.",
        instrument.banks[bank].name, furthest, spec.name, delay_us);
  }
  return std::nullopt;
}

Parts with_trial(const Instrument& first, const Parts& own, const Parts& trial) {
  Revision revision{.parts = own};
  if (!trial.empty()) revise(revision, with_driven_values(first, own, trial), /*from_file=*/false);
  return std::move(revision.parts);
}

Parts at_rest(const Parts& parts) {
  Parts rest = without_values(parts);
  std::erase_if(rest, [](const auto& part) { return part.first.starts_with("position/"); });
  return rest;
}

}  // namespace halvard
