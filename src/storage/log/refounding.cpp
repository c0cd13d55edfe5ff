#include "storage/log/refounding.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace halvard::log {
namespace {

/// A link that has brought no answer for so many rounds may be half open.
constexpr uint64_t kRoundsPerLink = 50;

}  // namespace

Refounding::Refounding(Env& env, std::vector<Address> nodes, Testimony own)
    : env_(env), nodes_(std::move(nodes)), testimonies_{{env.address(), std::move(own)}} {}

void Refounding::advance() {
  if (++rounds_ % kRoundsPerLink == 0) links_.clear();
  // An operator settles a tie by taking a disk away.
  const bool tied = verdict_ && !verdict_->rivals.empty();
  for (const Address& node : nodes_) {
    if (node == env_.address() || links_.contains(node)) continue;
    if (tied || !testimonies_.contains(node)) ask(node);
  }
  restore_if_agreed();
}

void Refounding::ask(const Address& node) {
  Link& link = *(links_[node] = env_.dial(node));
  link.on_close = [this, node](const std::string& /*reason*/) { links_.erase(Address(node)); };
  link.on_message = [this, node](const Message& message) {
    (void)dispatch(message, [&](Testimony heard) { testimonies_[node] = std::move(heard); });
    if (heard_all()) verdict_.reset();
    restore_if_agreed();
    links_.erase(Address(node));
  };
  link.send(Inquiry{});
}

void Refounding::restore_if_agreed() {
  if (!heard_all()) return;
  if (!verdict_) verdict_ = weigh(testimonies_);
  for (const auto& [stream, view] : verdict_->views) {
    if (view.chain.version == 0 || restored_.contains(stream) || swaps_[stream].waiting()) continue;
    swaps_[stream] = env_.meta().swap(chain_key(stream), 0, store_view({.chain = view.chain}),
                                      [this, name = stream](const SwapResult& result) {
                                        if (result.outcome == SwapResult::kUnknown) return;
                                        restored_.insert(name);
                                      });
  }
}

bool Refounding::disowns(const std::string& stream) const {
  if (!verdict_ || !verdict_->rivals.empty()) return false;
  const auto found = verdict_->views.find(stream);
  return found == verdict_->views.end() || found->second.chain.version == 0;
}

bool Refounding::is_over(const std::vector<MetaValue>& chains) const {
  std::set<std::string> keys;
  for (const MetaValue& chain : chains) keys.insert(chain.key);
  for (const auto& [node, testimony] : testimonies_) {
    for (const auto& [stream, view] : testimony.views) {
      if (view.chain.version != 0 && !keys.contains(chain_key(stream)) && !disowns(stream)) {
        return false;
      }
    }
  }
  // The first chain is written only after somebody has heard every node.
  return !keys.empty() || (verdict_ && verdict_->rivals.empty());
}

std::string Refounding::trouble() const {
  if (verdict_ && !verdict_->rivals.empty()) {
    return fmt::format(
        "etcd has forgotten the log's history, and the disks of {} disagree about it. Move the "
        "directory that is old or from another history away, and kill its process.",
        fmt::join(verdict_->rivals, " and "));
  }
  std::vector<Address> silent = nodes_;
  std::erase_if(silent, [this](const Address& node) { return testimonies_.contains(node); });
  if (silent.empty()) return {};
  return fmt::format(
      "etcd is new or has forgotten the log's history, so it waits to hear from {}, which may "
      "know more. A log node whose disk is lost for good must start on an empty one.",
      fmt::join(silent, ", "));
}

}  // namespace halvard::log
