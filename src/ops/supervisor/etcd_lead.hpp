#pragma once

#include <functional>
#include <memory>

#include "platform/real_env.hpp"

namespace halvard::cluster {

/// If the member `from` leads etcd, has it pass that to `heir`. Were it simply ended, the election
/// would hold up every takeover and change of quorum for half a second. `done` is called however
/// that goes, unless the handle is dropped first.
std::shared_ptr<void> pass_lead_of_etcd(shell::RealEnv& env, size_t from, size_t heir,
                                        std::function<void()> done);

}  // namespace halvard::cluster
