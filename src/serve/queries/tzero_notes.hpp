#pragma once

#include <map>

#include "runtime/env.hpp"
#include "serve/curves/past_geometry.hpp"

namespace halvard::gateway {

/// Finds whether a raw sum ignores a calibration's TZERO. It reads tables in the background, and
/// keeps what it found, since a live view asks at every frame.
class TzeroNotes {
 public:
  using Notes = std::vector<std::string>;

  /// `on_ready` is called when a table has been read. The references outlive it.
  TzeroNotes(Env& env, const Instrument& first, Binnings& binnings, PastGeometry& geometry,
             std::function<void()> on_ready)
      : env_(env),
        first_(first),
        binnings_(binnings),
        geometry_(geometry),
        on_ready_(std::move(on_ready)) {}

  /// Nothing means not yet. Throws a `Refusal` if it cannot be known.
  std::optional<Notes> of(const Summed& summed);

 private:
  struct Found {
    Notes notes;
    std::string failure;
  };

  /// Those of the latest description of these pulses that has any.
  std::optional<Notes> during(const Summed& summed, Pulse begin, Pulse end);
  /// Null means not yet.
  const Found* under(const Summed& summed, const Settings& settings);
  void find(uint64_t key, const HistogramSpec& spec, Parts parts);

  Env& env_;
  const Instrument& first_;
  Binnings& binnings_;
  PastGeometry& geometry_;
  std::function<void()> on_ready_;
  /// By a checksum of the histogram and of the parts that can bear on it.
  std::map<uint64_t, Found> kept_;
  /// Those checksums, by one of the histogram and its order, and by the description's version.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> keys_;
  Pending finding_;
};

}  // namespace halvard::gateway
