#pragma once

#include <map>

#include "formats/tree_messages.hpp"
#include "model/instrument/validate.hpp"
#include "model/shares/tree_plan.hpp"
#include "runtime/role.hpp"

namespace halvard::tree {

/// What a child does for one link from a parent. Nothing in it needs to survive.
class ParentService {
 public:
  virtual ~ParentService() = default;
  virtual void skip(const Skip& /*skip*/) {}
  virtual void add_to(Report& /*report*/) const {}
};

/// The services of a node or a merger. Each ends when its link closes.
class ParentServices {
 public:
  /// Further requests are refused, and their parents turn to another child. Each source may need a
  /// subscription and two sums, and a root that is paused keeps its own open beside its
  /// successor's.
  static constexpr size_t kMaxSessions = size_t{16} * kMaxSources;

  /// `end` ends the service. It must be called from a timer or a link's callback.
  using Subscriber = std::function<std::unique_ptr<ParentService>(Link&, const Subscribe&,
                                                                  std::function<void()> end)>;
  using Summer = std::function<std::unique_ptr<ParentService>(Link&, const SumRequest&)>;

  ParentServices(const Instrument& instrument, Subscriber subscriber, Summer summer)
      : instrument_(instrument), subscriber_(std::move(subscriber)), summer_(std::move(summer)) {}

  /// Starts what `request` asks for, or closes the link if that is not a valid request.
  void admit(std::unique_ptr<Link> link, const Message& request);
  void end_all() { open_.clear(); }
  void add_to(Report& report) const;

 private:
  struct Open {
    std::unique_ptr<Link> link;
    std::unique_ptr<ParentService> service;
  };

  const Instrument& instrument_;
  Subscriber subscriber_;
  Summer summer_;
  std::map<uint64_t, Open> open_;
  uint64_t next_id_ = 0;
};

}  // namespace halvard::tree
