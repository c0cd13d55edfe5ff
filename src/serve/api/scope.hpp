#pragma once

// Which runs a caller may see and steer. Every way to a run's data asks a `Scope`.

#include <optional>
#include <string>
#include <vector>

#include "formats/commands.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {

/// The note of a run's record that opens it to everyone.
inline constexpr const char* kOpenNote = "open";

struct RunOwner {
  std::vector<std::string> proposals;
  bool is_open = false;
  /// They end at `Pulse::max()` until that is fixed.
  PulseRange pulses;

  static RunOwner of(const RunPlan& plan, bool is_open = false);
};

class Scope {
 public:
  /// It owns nothing.
  Scope() = default;
  explicit Scope(std::vector<std::string> proposals) : proposals_(std::move(proposals)) {}
  static Scope everything();

  bool is_limited() const { return is_limited_; }
  const std::vector<std::string>& proposals() const { return proposals_; }
  /// Only such a run may be steered, reduced or given results.
  bool owns(const RunOwner& run) const;
  bool sees(const RunOwner& run) const { return run.is_open || owns(run); }
  /// Equal for scopes that see the same.
  std::string key() const;

  /// Makes a command one that ingest keeps to these proposals' runs, or throws a `Refusal`.
  void confine(Command& command) const;

  static Refusal not_of_yours(RunId run);
  static Refusal outside_your_runs();

 private:
  bool is_limited_ = true;
  std::vector<std::string> proposals_;
};

}  // namespace halvard::gateway
