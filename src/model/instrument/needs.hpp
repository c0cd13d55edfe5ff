#pragma once

// What axes need of a description, as sets of bits.

#include <cstdint>
#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard {

enum Need : uint32_t {
  kNeedPath = 1U << 0,
  kNeedDifc = 1U << 1,
  kNeedPlace = 1U << 2,
  /// A place and a path, but only if an energy is fixed.
  kNeedInelasticPlace = 1U << 3,
  kNeedGroups = 1U << 4,
  kNeedEnergy = 1U << 5,
  kNeedElastic = 1U << 6,
  kNeedUb = 1U << 7,
  /// Only if times are unwrapped.
  kNeedPeriodDistance = 1U << 8,
  /// See `plainly_wraps`. Neither `needs_of` nor `lacks_of` gives it.
  kNeedTimeOrigin = 1U << 9,
};

uint32_t needs_of(const Axis& axis);
uint32_t lacks_of(const Instrument& instrument, const Bank& bank);
uint32_t lacks_of(const Instrument& instrument, const SourceSpec& monitor);
/// The keys that would meet the first of a bank's unmet needs, in words.
std::string keys_for(uint32_t needs, const std::string& bank);

}  // namespace halvard
