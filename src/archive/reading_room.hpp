#pragma once

#include "archive/vault.hpp"

namespace halvard::archive {

/// The vault as a store, for the log's protocol to serve readers from. It takes no appends.
/// Readers come in crowds that want the same entries, so what one has read is kept for the others.
std::unique_ptr<store::Store> make_reading_room(Env& env, std::shared_ptr<Vault> vault);

}  // namespace halvard::archive
