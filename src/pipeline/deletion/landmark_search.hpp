#pragma once

#include "model/instrument/instrument.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::deletion {

/// What ties an order to the history that it is given in.
struct Anchor {
  /// Nothing if that entry is lost.
  std::optional<log::Landmark> landmark;
  Offset writer_from;

  void tie(archive::Deletion& order) const {
    order.landmark = landmark;
    order.writer_from = writer_from;
  }
};

/// Finds the entry of the timing stream that closes the pulses before `end`, which is not 0. It
/// calls back once. The callback may not drop the result.
[[nodiscard]] std::shared_ptr<void> search_landmark(log::Client& log, const Instrument& instrument,
                                                    Pulse end, std::function<void(Anchor)> done);

}  // namespace halvard::deletion
