#pragma once

#include <set>

#include "storage/archive/directory.hpp"

namespace halvard::archive {

/// Readers get only the entries of a stream that come before this.
using ShownEnd = std::function<Offset(const std::string& stream)>;

/// The directory as a store, for the log's protocol to serve readers from. It takes no appends.
/// Readers come in crowds that want the same entries, so what one has read is kept for the others.
/// Readers of the `searched` streams want a few entries here and there, so little is read ahead.
std::unique_ptr<store::Store> make_served_store(Env& env, std::shared_ptr<Directory> directory,
                                                ShownEnd shown_end, std::set<std::string> searched);

}  // namespace halvard::archive
