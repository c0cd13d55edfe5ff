#pragma once

#include <functional>
#include <memory>

#include "runtime/role.hpp"
#include "storage/log/client.hpp"
#include "storage/store/store.hpp"

namespace halvard::log {

/// Takes over a link whose first message is not of the log's protocol, with that message.
using OtherProtocol = std::function<void(std::unique_ptr<Link>, const Message& first)>;

/// The role of a log node, which listens on `env`. The store outlives it, and all that the store
/// holds at this point is synced.
std::unique_ptr<Role> make_node(Env& env, store::Store& store, Roster roster,
                                OtherProtocol other = {});

}  // namespace halvard::log
