#pragma once

#include <vector>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// The lines of JSON on standard output. Each call throws `Error` if that cannot be written.
class Reports {
 public:
  static void ready(size_t partitions, Pulse next_pulse);
  void tell(const std::vector<Incident>& incidents, const std::vector<Partition>& partitions);
  void count_message() { ++messages_; }
  void summarise(uint64_t saved_events) const;

 private:
  uint64_t messages_ = 0;
  uint64_t left_out_ = 0;
  uint64_t incidents_ = 0;
};

}  // namespace halvard::kafka
