#pragma once

#include <memory>
#include <string>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// It is fenced at once if the stream has been claimed after `latest_displaced`.
std::unique_ptr<Writer> make_writer(Peers& peers, const std::string& stream, WriterEvents events,
                                    Epoch latest_displaced = Epoch::max());

}  // namespace halvard::log
