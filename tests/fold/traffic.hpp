#pragma once

#include <random>

#include "fold/naive.hpp"
#include "model/instrument/geometry.hpp"

namespace halvard::fold_testing {

/// The reference job's events for one bank: 30% of them on 0.1% of the pixels, and half of them in
/// 30 Bragg peaks.
class Traffic {
 public:
  /// `hottest` is the part of the events that falls on one more hot pixel.
  Traffic(const Instrument& instrument, uint32_t bank, double hottest = 0);

  PulseEvents pulse(size_t events);
  /// Six pulses.
  std::vector<PulseEvents> window(size_t events);

 private:
  std::mt19937_64 random_;
  BankGeometry geometry_;
  std::vector<uint32_t> ids_;
  std::vector<uint32_t> hot_;
  std::vector<double> peaks_;
  double hottest_;
};

}  // namespace halvard::fold_testing
