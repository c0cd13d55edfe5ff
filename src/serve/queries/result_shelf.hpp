#pragma once

#include <list>

#include "formats/result.hpp"
#include "runtime/env.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Reads the values of published arrays and tables from the catalogue, and keeps the last few.
class ResultShelf {
 public:
  /// The references outlive it. `on_ready` says that it is worth asking again.
  ResultShelf(Env& env, log::Client& log, std::string stream, std::function<void()> on_ready)
      : env_(env), log_(log), stream_(std::move(stream)), on_ready_(std::move(on_ready)) {}

  /// For an array or a table. Null means not yet. Throws a `Refusal` if they are lost.
  std::shared_ptr<const ResultValues> find(const Result& result);
  /// Drops those that nobody has asked for lately.
  void sweep();

 private:
  struct Held {
    Offset at;
    Instant used_at;
    std::shared_ptr<const ResultValues> values;
    size_t bytes = 0;
    std::string failure;
    std::unique_ptr<log::Reader> reader;
  };

  void read(Held& held);

  Env& env_;
  log::Client& log_;
  std::string stream_;
  std::function<void()> on_ready_;
  /// The last used comes first.
  std::list<Held> held_;
};

}  // namespace halvard::gateway
