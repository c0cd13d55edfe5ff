#pragma once

// What a layout, and the records that were made by it, say of the hosts that fold a source.

#include <span>

#include "formats/piece_listing.hpp"
#include "storage/log/client.hpp"

namespace halvard::pieces {

/// The log node beside the node that is home to one of a stream's `count` shares. Empty if that is
/// not known.
Address folding_host(const log::Roster& roster, const std::string& stream, uint32_t count,
                     Share share);

/// The keepers in whose place others have stored these pieces. The source found them slow or
/// silent.
std::vector<Address> passed_over(const log::Roster& roster, const std::string& stream,
                                 std::span<const Listed> pieces);

}  // namespace halvard::pieces
