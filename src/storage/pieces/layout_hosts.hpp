#pragma once

#include "storage/log/client.hpp"

namespace halvard::pieces {

/// The log node beside the node that is home to one of a stream's `count` shares. Empty if that is
/// not known.
Address folding_host(const log::Roster& roster, const std::string& stream, uint32_t count,
                     Share share);

}  // namespace halvard::pieces
