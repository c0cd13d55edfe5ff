#include "serve/queries/queries.hpp"

#include <algorithm>

#include "serve/api/limits.hpp"

namespace halvard::gateway {

Queries::Queries(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
                 Options options, std::function<void(EngineStatus)> on_status)
    : env_(env),
      log_(log),
      blobs_(blobs),
      instrument_(instrument),
      window_bytes_(options.window_bytes),
      on_status_(std::move(on_status)) {
  if (options.own) {
    of_bins_.emplace(env, log, blobs, instrument, window_bytes_, on_status_);
  } else {
    of_heads_.emplace(env, log, blobs, instrument, std::nullopt,
                      std::bind_front(&Queries::take_status_of_heads, this));
  }
}

void Queries::set_orders(Orders orders) {
  orders_ = std::move(orders);
  if (of_heads_) of_heads_->set_orders(orders_);
  if (of_bins_) of_bins_->set_orders(orders_);
}

std::shared_ptr<void> Queries::ask(Question question, std::function<void(Answer)> done) {
  if (of_heads_ && !question.view) return of_heads_->ask(std::move(question), std::move(done));
  ++open_;
  if (!of_bins_) start_reading_bins();
  return {this, [this, asking = of_bins_->ask(std::move(question), std::move(done))](
                    void* /*self*/) mutable {
            asking.reset();
            --open_;
            used_ = env_.now();
          }};
}

void Queries::start_reading_bins() {
  of_bins_.emplace(env_, log_, blobs_, instrument_, window_bytes_, [this](EngineStatus status) {
    bins_status_ = std::move(status);
    tell_status();
  });
  of_bins_->set_orders(orders_);
}

void Queries::take_status_of_heads(EngineStatus status) {
  heads_status_ = std::move(status);
  if (open_ == 0 && env_.now() - used_ > kLongLinger) of_bins_.reset();
  tell_status();
}

void Queries::tell_status() const {
  if (!heads_status_.settings) return;
  EngineStatus status = heads_status_;
  if (of_bins_) {
    status.seq = std::min(status.seq, bins_status_.seq);
    status.window_bytes = bins_status_.window_bytes;
    status.sum_bytes = bins_status_.sum_bytes;
  }
  on_status_(std::move(status));
}

}  // namespace halvard::gateway
