#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Finds the last order before a lost one, by reading back from there, a stretch at a time.
class OrderSearch {
 public:
  /// `done` gets the order's entry, which may be lost too, or nothing. It may destroy the search.
  OrderSearch(log::Client& log, std::string timing_stream, Offset before,
              std::function<void(std::optional<Offset>)> done);

  /// A new search from here would find the same.
  Offset before() const { return before_; }

 private:
  /// It reads this many entries at most at a time, and takes longer strides over lost ones.
  static constexpr uint64_t kStretch = 1024;

  void begin_stretch();
  void read(Offset from);
  void take(const log::Delivery& entry);
  void end_stretch();

  log::Client& log_;
  std::string stream_;
  Offset before_;
  std::function<void(std::optional<Offset>)> done_;
  uint64_t stride_ = kStretch;
  bool all_lost_ = true;
  /// As in a `Record`, by the last entry of the stretch that tells.
  std::optional<Offset> orders_end_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::gateway
