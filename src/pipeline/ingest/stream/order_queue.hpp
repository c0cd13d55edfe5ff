#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "pipeline/ingest/orders/order_desk.hpp"
#include "pipeline/ingest/orders/present_wait.hpp"
#include "pipeline/ingest/stream/answer_keeper.hpp"
#include "pipeline/ingest/stream/entry_composer.hpp"
#include "pipeline/ingest/stream/late_gate.hpp"

namespace halvard::ingest {

/// The orders that wait at one stream: first for what they need, such as a writer or the settings,
/// and once they are obeyed for their entries to commit.
class OrderQueue {
 public:
  /// Gets nothing if the stream was lost before the answer was safe.
  using Done = std::function<void(std::optional<CommandReply>)>;
  struct Outlet {
    std::function<bool()> has_room;
    /// It does nothing while no source is connected.
    std::function<void(source::AskPresent)> ask;
    /// For how long no source can have been connected. Nothing while one is.
    std::function<std::optional<Duration>()> vacant_for;
    /// An order has ended the source's session.
    std::function<void()> drop_source;
  };

  OrderQueue(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
             SourceIndex source, Outlet outlet);
  OrderQueue(const OrderQueue&) = delete;
  OrderQueue& operator=(const OrderQueue&) = delete;

  /// A writer has opened, so it reads back what orders need. `composer` lasts until `close`.
  void open(EntryComposer& composer);
  /// The writer is gone. Returns all who still wait, for the caller to tell.
  [[nodiscard]] std::vector<Done> close();

  Pending add(WriterTask order, Done done);
  size_t size() const { return queued_.size() + obeyed_.size(); }
  /// Obeys those that need wait no longer.
  void obey_queued();
  /// The entries before `end` have committed. The first comes before more orders are obeyed.
  void keep_answers(Offset end) { answers_.on_committed(end); }
  void answer(Offset end);

  /// Before a batch that is not refused is saved, and after any is.
  void hear_present(const Batch& batch);
  void settle() { desk_->settle(); }
  /// For a timing source that has just connected.
  void ask_again();

  /// These are sentences for the report, or empty.
  const std::string& damage() const { return damage_; }
  std::string trouble_with_answers() const;
  std::string trouble_with_timed_orders() const;

 private:
  struct Queued {
    WriterTask order;
    Done done;
    /// Once its tables are being saved ahead, how many paces it has yet to rest after the last.
    std::optional<size_t> rests;
    /// It is saved with its time, and its answer waits for its pulse until this fires.
    std::optional<Pending> patience;
  };
  struct Obeyed {
    Offset end;
    CommandReply reply;
    Done done;
  };

  void read_settings(Offset at);
  /// Whether the order is to wait while its tables are saved and fetched. It takes the next step.
  bool paces_tables(Queued& queued);
  /// Whether it is to wait until timing has said which pulse is the present one.
  bool awaits_present(WriterTask& order);
  /// Whether the answer to an order that has been obeyed is to wait for its pulse.
  bool awaits_pulse(Queued& queued, const CommandReply& reply);
  bool is_still_timed(const Command& command) const;
  void read_timed_order();
  CommandReply obey(const WriterTask& order);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  SourceIndex source_;
  Outlet outlet_;
  /// These three are null while no writer is open.
  EntryComposer* composer_ = nullptr;
  std::unique_ptr<OrderDesk> desk_;
  std::unique_ptr<LateGate> late_gate_;
  /// Only for timing.
  std::unique_ptr<PresentWait> present_;
  std::unique_ptr<log::Reader> settings_reader_;
  AnswerKeeper answers_;
  std::unique_ptr<log::Reader> order_reader_;
  std::string damage_;
  std::list<Queued> queued_;
  Pending pacing_;
  std::deque<Obeyed> obeyed_;
};

}  // namespace halvard::ingest
