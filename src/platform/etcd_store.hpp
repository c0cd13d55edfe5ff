#pragma once

#include <memory>
#include <set>

#include "platform/etcd_client.hpp"
#include "runtime/meta_store.hpp"
#include "runtime/time_limit.hpp"

namespace halvard::shell {

/// The `MetaStore` on etcd. A call goes to the member that answered last, and is repeated on the
/// others when that one is late. Repeating a swap is safe because at most one copy can succeed, and
/// each stored value carries its swap's nonce, so that a copy can recognise another's success.
class EtcdStore final : public MetaStore {
 public:
  EtcdStore(Loop& loop, EtcdClient& client);

  Pending get(const std::string& key, std::function<void(std::optional<MetaValue>)> done) override;
  Pending get_latest(const std::string& key,
                     std::function<void(std::optional<MetaValue>)> done) override;
  Pending list(const std::string& prefix,
               std::function<void(std::optional<std::vector<MetaValue>>)> done) override;
  Pending list_latest(const std::string& prefix,
                      std::function<void(std::optional<std::vector<MetaValue>>)> done) override;
  Pending swap(const std::string& key, int64_t revision, Bytes value,
               std::function<void(SwapResult)> done) override;

 private:
  struct Hedge;
  struct Stored;
  struct Swap;
  using Found = std::function<void(std::optional<std::vector<Stored>>)>;

  Pending get_one(const std::string& key, bool latest,
                  std::function<void(std::optional<MetaValue>)> done);
  Pending get_all(const std::string& prefix, bool latest,
                  std::function<void(std::optional<std::vector<MetaValue>>)> done);
  void range(nlohmann::json request, Found found, bool latest = false);
  void start(const std::shared_ptr<Hedge>& hedge);
  void try_next(const std::shared_ptr<Hedge>& hedge);
  void judge(const std::shared_ptr<Swap>& swap, const Stored& write, int steps_left);

  Loop& loop_;
  EtcdClient& client_;
  size_t preferred_ = 0;
  /// Smoothed, over the calls that were answered.
  Duration usual_delay_ = 2ms;
  TimeLimit call_limit_;
  /// The members with a copy that may outlast its call. Its answer tells a slow etcd from a lost
  /// one, for which calls get no more time.
  std::set<size_t> timed_members_;
};

}  // namespace halvard::shell
