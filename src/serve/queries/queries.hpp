#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "serve/queries/query_engine.hpp"

namespace halvard::gateway {

/// Answers all questions about an instrument. A frame's bins are hundreds of kilobytes, so only an
/// instrument's two own gateways always read them. Any other does so while it is asked for
/// pictures.
class Queries {
 public:
  struct Options {
    /// Whether this is one of the instrument's own gateways.
    bool own = true;
    size_t window_bytes = 0;
  };

  /// `on_status` is called as by a `QueryEngine`.
  Queries(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
          Options options, std::function<void(EngineStatus)> on_status);

  void set_orders(Orders orders);
  /// As `Ask`. The handle must go before this object does.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

 private:
  void start_reading_bins();
  void take_status_of_heads(EngineStatus status);
  void tell_status() const;

  Env& env_;
  log::Client& log_;
  blobs::Client& blobs_;
  const Instrument& instrument_;
  size_t window_bytes_;
  std::function<void(EngineStatus)> on_status_;
  Orders orders_;
  /// Only at a gateway that is not the instrument's own.
  std::optional<QueryEngine> of_heads_;
  std::optional<QueryEngine> of_bins_;
  EngineStatus heads_status_;
  EngineStatus bins_status_;
  /// The open questions that need bins, and when the last one ended.
  size_t open_ = 0;
  Instant used_;
};

}  // namespace halvard::gateway
