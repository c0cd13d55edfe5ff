#pragma once

// What a measurement leaves in its directory, as JSON lines. Each kind may come from several
// machines, in several files whose names start with the kind: `ledger` from `halvard generate`,
// `faults` from `halvard chaos`, `frames` from `halvard bench view`, and `usage` from
// `halvard bench meter`.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace halvard::bench {

/// Pulse, sensor and value. The value is absent if it is not finite.
using SeenReading = std::tuple<uint64_t, std::string, std::optional<double>>;

struct LedgerLine {
  uint64_t pulse = 0;
  int64_t time_ns = 0;
  std::optional<int64_t> acked_ns;
  uint64_t events = 0;
  std::vector<SeenReading> readings;
};

struct SeenFrame {
  uint64_t seq = 0;
  std::optional<uint64_t> run;
  uint64_t first_pulse = 0;
  uint64_t last_pulse = 0;
  bool complete = false;
  bool correction = false;
  uint64_t events = 0;
  uint64_t run_events = 0;
  std::vector<SeenReading> readings;
  /// By name, such as `folded_ns`.
  std::map<std::string, int64_t> stamps;
};

struct ViewerLog {
  /// Only viewers that keep reading are timed.
  bool prompt = true;
  /// Each frame's sequence number, and when it came.
  std::vector<std::pair<uint64_t, int64_t>> arrivals;
  uint64_t pictures = 0;
  /// The same for the pictures of its first view, by the last frame that each includes.
  std::vector<std::pair<uint64_t, int64_t>> picture_arrivals;
};

struct SeenRun {
  uint64_t id = 0;
  uint64_t events = 0;
  std::string audit;
  /// When a viewer first saw that its totals were final.
  int64_t finished_ns = 0;
};

struct Fault {
  int64_t time_ns = 0;
  std::string kind;
  std::string role;
  std::string name;
};

/// One host's figures at one moment, by name. See `Meter`.
struct Usage {
  int64_t time_ns = 0;
  std::map<std::string, double> figures;
};

struct Records {
  /// In order of pulse.
  std::vector<LedgerLine> ledger;
  std::map<uint64_t, SeenFrame> frames;
  std::vector<ViewerLog> viewers;
  std::optional<SeenRun> run;
  /// In order of time.
  std::vector<Fault> faults;
  /// A series for each host.
  std::vector<std::vector<Usage>> usage;
};

/// Throws an `Error` with the file and the line if one cannot be read, or if there is no ledger.
Records load_records(const std::filesystem::path& directory);

}  // namespace halvard::bench
