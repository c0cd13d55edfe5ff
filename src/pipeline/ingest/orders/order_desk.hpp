#pragma once

#include <functional>
#include <optional>
#include <string>

#include "pipeline/ingest/orders/kept_answers.hpp"
#include "pipeline/ingest/orders/order_book.hpp"
#include "pipeline/ingest/orders/table_saver.hpp"
#include "pipeline/ingest/orders/writer_task.hpp"

namespace halvard::ingest {

/// Obeys the orders for one stream, each once. No answer may be told to anyone before the entries
/// so far have committed.
class OrderDesk {
 public:
  /// The first two outlive it. `utc_ns` gives the time of an order that has just come.
  OrderDesk(const Instrument& instrument, OrderBook& book, std::function<int64_t()> utc_ns = {});
  OrderDesk(const OrderDesk&) = delete;
  OrderDesk& operator=(const OrderDesk&) = delete;

  /// The timing stream's have to be read back.
  KeptAnswers& kept_answers() { return kept_; }
  /// False while the answer depends on what is still to be read back. The order must then wait.
  bool can_obey(const WriterTask& order) const;
  /// Whether obeying it would have an effect that `goes_by_present`.
  bool needs_present(const WriterTask& order) const;
  CommandReply obey(const WriterTask& order);
  /// Carries out the timed orders that have their pulses. Windows wait for it.
  void settle();
  /// The entry with a timed order that has to be read back, if there is one.
  std::optional<Offset> missing_order() const;
  /// Takes that entry's body. If it is not the order, that is given up.
  void restore_order(Offset at, const Bytes& body);
  /// How much of its tables obeying it would write. These two need `can_obey`.
  size_t unsaved_table_bytes(const Command& command) const;
  /// Writes a section's worth of that ahead.
  void save_some_tables(const Command& command);

 private:
  CommandReply answer(const Command& command);
  std::vector<std::string> ordered_sources() const;
  CommandReply give_ticket(const Command& command);
  std::optional<CommandReply> earlier_answer(const Command& command) const;
  CommandReply carry_out(const Command& command, Record& record);
  CommandReply save_timed(Command command, Record& record);
  bool can_settle() const;
  void note_settled(const TimedOrder& order, CommandReply reply, Record record);
  CommandReply suspend(const Command& command);
  /// Returns the `GivenOrder` that the next entry must hold.
  Bytes add_to_history(const Command& command, const CommandReply& reply, int64_t given_ns);
  void restate_settings(const Command& write_off);
  CommandReply restart_timing(const std::string& by, Record& record);

  const Instrument& instrument_;
  OrderBook& book_;
  StreamState& state_;
  Timeline* timeline_;
  KeptAnswers kept_;
  TableSaver tables_;
  std::function<int64_t()> utc_ns_;
};

}  // namespace halvard::ingest
