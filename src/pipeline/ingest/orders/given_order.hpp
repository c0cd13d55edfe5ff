#pragma once

#include <optional>
#include <string>

#include "formats/log_entry.hpp"
#include "pipeline/ingest/orders/kept_answers.hpp"

namespace halvard {

/// An order that was carried out. It is the body of the first entry of the timing stream that has
/// its effect, so neither is saved without the other, and readers of heads never get it.
struct GivenOrder {
  /// That entry, and the one with the order before.
  Offset entry;
  std::optional<Offset> previous;
  Command::Kind kind = Command::Kind::kNote;
  /// As in a `Command`.
  std::string noted;
  std::string by;
  int64_t time_ns = 0;
  Era era = 0;
  Pulse at;
  RunId run = kNoRun;
  /// What it was about, in a few words.
  std::string detail;
  /// Empty unless its command was `lasting`.
  ingest::AnswerPage page;
  MSGPACK_DEFINE(entry, previous, kind, noted, by, time_ns, era, at, run, detail, page)
};

/// That of an entry of the timing stream which was read whole, if it has one.
std::optional<GivenOrder> order_in(const log::Delivery& entry);

/// All but its entries and its page.
GivenOrder summarise_order(const Command& command, const CommandReply& reply, int64_t time_ns);

}  // namespace halvard
