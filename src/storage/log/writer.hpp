#pragma once

#include <memory>
#include <string>

#include "storage/log/peers.hpp"

namespace halvard::log {

std::unique_ptr<Writer> make_writer(Peers& peers, const std::string& stream, WriterEvents events);

}  // namespace halvard::log
