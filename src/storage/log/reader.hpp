#pragma once

#include <functional>
#include <memory>

#include "storage/log/archive_port.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

std::unique_ptr<Reader> make_reader(Peers& peers, ReadOptions options,
                                    std::function<void(Delivery)> on_entry);

/// A reader of entries as their writer made them. It ignores the slice.
std::unique_ptr<Reader> make_verbatim_reader(Peers& peers, ReadOptions options,
                                             std::function<void(Entry)> on_entry, SharedDisk disk);

}  // namespace halvard::log
