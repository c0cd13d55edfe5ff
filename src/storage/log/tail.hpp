#pragma once

#include <functional>
#include <map>
#include <memory>

#include "storage/log/client.hpp"

namespace halvard::log {

/// Reads the heads of a stream from about its last entry on, and can tell when it has them all.
class Tail {
 public:
  /// `on_entry` may not destroy the tail.
  Tail(Client& log, std::string stream, std::function<void(const Delivery&)> on_entry);

  /// Calls `done` once it has delivered every entry that was committed before this call, unless the
  /// handle is dropped first. The handle must go before the tail does.
  std::shared_ptr<void> catch_up(std::function<void()> done);
  /// See `ReadOptions::lazy`.
  void set_lazy(bool lazy) { reader_->set_lazy(lazy); }

 private:
  struct Wait {
    std::function<void()> done;
    Offset bound = Offset::max();
    std::shared_ptr<void> survey;
  };

  void end_waits();

  Client& log_;
  std::string stream_;
  Offset end_;
  std::unique_ptr<Reader> reader_;
  uint64_t waits_begun_ = 0;
  std::map<uint64_t, Wait> waits_;
};

}  // namespace halvard::log
