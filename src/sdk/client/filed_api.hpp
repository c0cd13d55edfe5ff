#pragma once

#include "cluster/access/cluster_file.hpp"
#include "sdk/client/api.hpp"

namespace halvard::client {

/// For programs that run for long: each request has the gateways, token and authority that the
/// cluster's file has by then.
class FiledApi {
 public:
  FiledApi(const cluster::Cluster& cluster, std::string instrument, Duration patience = 15s)
      : file_(cluster), instrument_(std::move(instrument)), patience_(patience) {
    follow_file();
  }

  Api* operator->() {
    follow_file();
    return api_.get();
  }

 private:
  void follow_file() {
    auto current = file_.current();
    if (current == followed_) return;
    api_ = std::make_unique<Api>(access_to(*current, instrument_), instrument_, patience_);
    followed_ = std::move(current);
  }

  cluster::ClusterFile file_;
  std::string instrument_;
  Duration patience_;
  std::shared_ptr<const cluster::Cluster> followed_;
  std::unique_ptr<Api> api_;
};

}  // namespace halvard::client
