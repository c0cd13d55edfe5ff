#pragma once

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/index.hpp"
#include "storage/log/tail.hpp"

namespace halvard::catalogue {

/// Keeps an index up to date with an instrument's catalogue.
class Reader {
 public:
  Reader(log::Client& log, const Instrument& instrument, std::function<void()> on_entry)
      : index_(log, instrument.catalogue_stream()),
        tail_(log, instrument.catalogue_stream(),
              [this, on_entry = std::move(on_entry)](const log::Delivery& entry) {
                index_.add(entry.offset, entry.head);
                on_entry();
              }) {}

  Index& index() { return index_; }
  const Index& index() const { return index_; }
  /// As `Tail::catch_up`.
  std::shared_ptr<void> catch_up(std::function<void()> done) {
    return tail_.catch_up(std::move(done));
  }

 private:
  Index index_;
  log::Tail tail_;
};

}  // namespace halvard::catalogue
