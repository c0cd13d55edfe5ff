#include "ops/supervisor/etcd_lead.hpp"

#include <nlohmann/json.hpp>

#include "platform/etcd_client.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kLeadLimit = 2s;

}  // namespace

std::shared_ptr<void> pass_lead_of_etcd(shell::RealEnv& env, size_t from, size_t heir,
                                        std::function<void()> done) {
  const auto handle = std::make_shared<std::function<void()>>(std::move(done));
  const auto finish = [weak = std::weak_ptr(handle)](const auto&... /*outcome*/) {
    if (const auto wanted = weak.lock()) (*wanted)();
  };
  env.etcd().call(heir, "maintenance/status", nlohmann::json::object(), kLeadLimit,
                  [&env, from, finish, weak = std::weak_ptr(handle)](const nlohmann::json* status,
                                                                     const auto&... /*why*/) {
                    if (status == nullptr || weak.expired()) return finish();
                    const std::string id = status->value("/header/member_id"_json_pointer, "0");
                    // A member that does not lead refuses.
                    env.etcd().call(from, "maintenance/transfer-leadership", {{"targetID", id}},
                                    kLeadLimit, finish);
                  });
  return handle;
}

}  // namespace halvard::cluster
