#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <vector>

#include "adapters/generator/emitter.hpp"
#include "formats/source_record.hpp"

namespace halvard::generator {

/// One source's part of a pulse.
struct Part {
  PulseInfo pulse;
  uint64_t events = 0;
  std::vector<Reading> readings;
};

struct Tally {
  uint64_t pulses = 0;
  uint64_t events = 0;
};

/// The generator's own record of what it sent and what was acknowledged. Any thread may call it.
/// It throws `Error` if a file cannot be written.
class Ledger {
 public:
  /// Either path may be empty.
  Ledger(size_t sources, std::filesystem::path lines, std::filesystem::path events);

  bool lists_events() const { return !events_path_.empty(); }
  /// Appends to the file of events, 24 bytes for each.
  void sent(SourceIndex source, const PulseInfo& pulse, const Events& events);
  /// Writes the pulse's line once every source's part is in.
  void acknowledged(Part part);
  /// Of the lines so far.
  Tally tally() const;

 private:
  struct Waiting {
    size_t parts = 0;
    Part sum;
  };

  const size_t sources_;
  const std::filesystem::path lines_path_;
  const std::filesystem::path events_path_;

  mutable std::mutex mutex_;
  std::ofstream lines_;
  std::map<Pulse, Waiting> waiting_;
  Tally tally_;

  std::mutex events_mutex_;
  std::ofstream events_;
};

}  // namespace halvard::generator
