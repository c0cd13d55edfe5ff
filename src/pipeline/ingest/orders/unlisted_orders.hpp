#pragma once

#include <map>
#include <set>

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard {

/// What adds a deletion that has a `listing` to the history of orders, once however often it is
/// sent.
Command note_of(const archive::Deletion& deletion);

/// Sends the notes of an instrument's deletions until an ingest has them, since the archivers carry
/// an order out though none answers.
class UnlistedOrders {
 public:
  UnlistedOrders(Env& env, const Instrument& instrument);

  /// `deletions` are all that hold.
  void take(const std::vector<archive::Deletion>& deletions);

 private:
  void send_next();

  Env& env_;
  std::unique_ptr<CommandClient> commands_;
  /// By id.
  std::map<uint64_t, Command> unsent_;
  std::set<uint64_t> listed_;
  Pending step_;
};

}  // namespace halvard
