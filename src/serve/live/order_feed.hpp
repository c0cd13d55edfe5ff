#pragma once

#include <list>

#include "model/instrument/instrument.hpp"
#include "serve/api/question.hpp"
#include "storage/log/tail.hpp"

namespace halvard::gateway {

/// What has been ordered, from the end of the timing stream. A command is there as soon as it is
/// answered, while frames show it only later, and not at all while the instrument is idle.
class OrderFeed {
 public:
  /// `on_change` is called when `orders` has changed.
  OrderFeed(Env& env, log::Client& log, const Instrument& instrument,
            std::function<void()> on_change);

  const Orders& orders() const { return orders_; }
  /// The settings have banks or sources that came after this process read its description. So
  /// `orders` lacks them, and no wait ends.
  bool is_outgrown() const { return is_outgrown_; }
  /// The frames' frame state has the runs of the timing stream's entries before `end`.
  void set_in_frame_state(Offset end);
  /// Calls `done` once `orders` has every command that was answered before this call, and with
  /// `in_frame_state`, once the frame state has their runs too. The handle must go before the feed
  /// does.
  std::shared_ptr<void> catch_up(bool in_frame_state, std::function<void()> done);

 private:
  struct Wait {
    bool in_frame_state = false;
    std::function<void()> done;
    std::shared_ptr<void> catching_up;
  };

  void take(const log::Delivery& entry);
  void adopt(std::optional<Settings> settings);
  void end_waits();

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  std::string stream_;
  std::function<void()> on_change_;
  Orders orders_;
  /// It takes the place of `orders_` once its settings have been read.
  Orders latest_;
  std::unique_ptr<log::Reader> settings_reader_;
  bool is_outgrown_ = false;
  Offset in_frame_state_;
  /// Those for which the tail has caught up.
  std::list<std::weak_ptr<Wait>> waits_;
  log::Tail tail_;
  /// Runs while requests come. Otherwise entries are read lazily, since a command wakes readers.
  Pending eager_;
};

}  // namespace halvard::gateway
