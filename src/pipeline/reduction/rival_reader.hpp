#pragma once

#include "formats/reduction.hpp"
#include "storage/log/client.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::reduction {

/// Finds the values behind an order's late doubts, in the frames that told of them. If one of those
/// is lost, its sensors may have had any value in their doubted pulses.
class RivalReader {
 public:
  /// The order has such doubts. `done` may destroy it, and the references outlive it.
  RivalReader(log::Client& log, std::string frame_stream, const ReductionOrder& order,
              std::function<void()> on_step, std::function<void(SensorRivals)> done);

 private:
  void read();
  void take(const log::Delivery& entry);
  void give_up_stretch();

  log::Client& log_;
  std::string stream_;
  const ReductionOrder& order_;
  std::function<void()> on_step_;
  std::function<void(SensorRivals)> done_;
  log::Ranges unread_;
  SensorRivals rivals_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::reduction
