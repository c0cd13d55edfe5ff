#include "pipeline/catalogue/sweep.hpp"

namespace halvard::catalogue {
namespace {

constexpr size_t kRunsSweptAtOnce = 64;

}  // namespace

Sweep::Sweep(Env& env, log::Client& log, const Instrument& instrument, OnRecord on_record)
    : env_(env),
      on_record_(std::move(on_record)),
      index_(log, instrument.catalogue_stream()),
      tail_(log, instrument.catalogue_stream(),
            [this](const log::Delivery& delivery) {
              const auto entry = index_.add(delivery.offset, delivery.head);
              // The tail may begin with entries that later ones have outdated.
              if (entry && entry->run != kNoRun && next_) on_record_(entry->run, entry->record);
            }),
      catching_up_(tail_.catch_up([this] {
        next_ = index_.last().newest;
        go_on();
      })) {}

void Sweep::go_on() {
  RunId& run = next_.value();
  for (size_t given = 0; run != kNoRun; ++given) {
    if (given == kRunsSweptAtOnce) {
      resting_ = env_.after(1ms, [this] { go_on(); });
      return;
    }
    if (!search_) search_.emplace(index_, run, kRunsSweptAtOnce, [this] { go_on(); });
    const Search::Found* found = search_->poll();
    if (found == nullptr) return;
    if (!search_->outdated()) {
      if (!found->lost) on_record_(run, found->record);
      --run;
    }
    search_.reset();
  }
}

}  // namespace halvard::catalogue
