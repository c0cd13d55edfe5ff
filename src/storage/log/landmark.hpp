#pragma once

#include "storage/log/client.hpp"

namespace halvard::log {

/// An entry by which to know a history. Offsets, run numbers and pulses all recur once a cluster
/// has been restored from a copy, but two histories that share an entry share all before it.
struct Landmark {
  Offset offset;
  /// The checksum of its head.
  uint64_t hash = 0;
  auto operator<=>(const Landmark&) const = default;
  MSGPACK_DEFINE(offset, hash)

  static Landmark of(Offset offset, const Bytes& head) { return {offset, checksum(head.span())}; }
};

/// Finds out whether a stream has a landmark.
class LandmarkCheck {
 public:
  enum class Finding : uint8_t {
    kPresent,
    /// The stream has another entry there, or has gone on from an earlier one since the check
    /// began.
    kAbsent,
    /// No copy of that entry is left.
    kUnknown,
    /// The stream ends before it. Another finding follows if the stream goes on.
    kBeyondEnd,
  };

  /// `on_finding` may destroy it.
  LandmarkCheck(Client& log, std::string stream, Landmark landmark,
                std::function<void(Finding)> on_finding);
  LandmarkCheck(const LandmarkCheck&) = delete;
  LandmarkCheck& operator=(const LandmarkCheck&) = delete;

 private:
  /// It is never at a later entry than the landmark.
  void read_at(Offset offset);
  void conclude(Finding finding);

  Client& log_;
  std::string stream_;
  Landmark landmark_;
  std::function<void(Finding)> on_finding_;
  std::unique_ptr<Reader> reader_;
  std::shared_ptr<void> survey_;
};

}  // namespace halvard::log
