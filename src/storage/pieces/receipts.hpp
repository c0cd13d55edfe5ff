#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/log/client.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// Receipts reach ingest by way of the source, which may hold no more than a token. So they are
/// signed with a secret that only the cluster's own processes have. Never 0.
uint64_t sign(std::string_view secret, std::string_view host, const Label& label);

/// The pieces and the phase of a record for that batch. Nothing unless each piece has the receipts
/// of two witnesses, by the rule for racks.
[[nodiscard]] std::optional<Listing> list(const Manifest& manifest, const std::string& stream,
                                          Mark mark, const log::Roster& roster);

}  // namespace halvard::pieces
