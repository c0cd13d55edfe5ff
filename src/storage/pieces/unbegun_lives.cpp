#include "storage/pieces/unbegun_lives.hpp"

#include "model/shares/stripe_names.hpp"

namespace halvard::pieces {

void UnbegunLives::hear_archiver(const std::string& stripe, uint64_t life, Offset records) {
  if (const auto check = checks_.find(stripe); check != checks_.end()) {
    if (records < check->second.records) return;
    journal_.drop_lives_after(stripe, life, check->second.puts);
    checks_.erase(check);
    if (checks_.empty()) log_.reset();
  }
  if (journal_.newest_life(stripe) <= life) return;
  if (!log_) log_ = log::make_client(env_, roster_);
  Check& check = checks_[stripe];
  check.puts = journal_.puts();
  check.survey = log_->survey(std::string(listing_stream(stripe)),
                              [&check](Offset bound) { check.records = bound; });
}

}  // namespace halvard::pieces
