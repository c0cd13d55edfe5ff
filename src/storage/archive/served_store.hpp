#pragma once

#include <set>

#include "storage/archive/directory.hpp"

namespace halvard::archive {

/// Readers get only the entries of a stream that come before this.
using ShownEnd = std::function<Offset(const std::string& stream)>;

/// The directory as a store, for the log's protocol to serve readers from. It takes no appends.
/// Readers come in crowds that want the same entries, so what one has read is kept for the others.
class ServedStore : public store::Store {
 public:
  /// Whether a read has waited long for the disk. Further ones then get nothing at once, so that
  /// their readers turn to another archive. Only `read_to_archive` waits.
  virtual bool stalled() const = 0;
  /// Adds one to the `searched` streams.
  virtual void note_searched(const std::string& stream) = 0;
};

/// Readers of the `searched` streams want a few entries here and there, so little is read ahead.
std::unique_ptr<ServedStore> make_served_store(Env& env, std::shared_ptr<Directory> directory,
                                               ShownEnd shown_end, std::set<std::string> searched);

}  // namespace halvard::archive
