#include "storage/log/refounding.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace halvard::log {
namespace {

/// A link that has brought no answer for so long may be half open, so another is made. It may also
/// be slow, so it is kept for as long again.
constexpr Duration kInquiryPatience = 2500ms;
constexpr Duration kLeastRoundPause = 100ms;
constexpr Duration kRoundPauseForEachNode = 4ms;
constexpr ptrdiff_t kInquirers = 3;
constexpr const char* kNewLogKey = "new-log";

}  // namespace

Refounding::Refounding(Env& env, std::vector<Address> nodes, Testimony own)
    : env_(env),
      nodes_(std::move(nodes)),
      testimonies_{{env.address(), std::move(own)}},
      asks_(!testimonies_.begin()->second.views.empty() ||
            std::ranges::find(nodes_, env.address()) - nodes_.begin() < kInquirers),
      declared_new_(std::ssize(nodes_) <= kInquirers),
      links_renewed_(env.now()) {}

Duration Refounding::pause() const {
  return std::max(kLeastRoundPause, std::ssize(nodes_) * kRoundPauseForEachNode);
}

void Refounding::advance() {
  if (!asks_) {
    if (declaration_.waiting()) return;
    declaration_ = env_.meta().get(kNewLogKey, [this](const std::optional<MetaValue>& value) {
      if (value && value->revision != 0) declared_new_ = true;
    });
    return;
  }
  if (env_.now() - links_renewed_ >= kInquiryPatience) {
    links_renewed_ = env_.now();
    std::erase_if(links_, [this](const auto& link) { return link.first.second < round_; });
    ++round_;
  }
  // An operator settles a tie by taking a disk away.
  const bool tied = verdict_ && !verdict_->rivals.empty();
  for (const Address& node : nodes_) {
    if (node == env_.address() || links_.contains({node, round_})) continue;
    if (tied || !testimonies_.contains(node)) ask(node);
  }
  restore_if_agreed();
}

void Refounding::ask(const Address& node) {
  Link& link = *(links_[{node, round_}] = env_.dial(node));
  const auto drop = [this, node, round = round_] { links_.erase({node, round}); };
  link.on_close = [drop](const std::string& /*reason*/) { drop(); };
  link.on_message = [this, node, drop](const Message& message) {
    (void)dispatch(message, [&](Testimony heard) { testimonies_[node] = std::move(heard); });
    if (heard_all()) verdict_.reset();
    restore_if_agreed();
    drop();
  };
  link.send(Inquiry{});
}

void Refounding::restore_if_agreed() {
  if (!heard_all()) return;
  if (!verdict_) verdict_ = weigh(testimonies_);
  if (found_no_chains()) declare_new();
  for (const auto& [stream, view] : verdict_->views) {
    if (view.chain.version == 0 || restored_.contains(stream) || swaps_[stream].waiting()) continue;
    swaps_[stream] = env_.meta().swap(chain_key(stream), 0, store_view({.chain = view.chain}),
                                      [this, name = stream](const SwapResult& result) {
                                        if (result.outcome == SwapResult::kUnknown) return;
                                        restored_.insert(name);
                                      });
  }
}

bool Refounding::found_no_chains() const {
  return verdict_ && verdict_->rivals.empty() &&
         std::ranges::all_of(verdict_->views,
                             [](const auto& item) { return item.second.chain.version == 0; });
}

void Refounding::declare_new() {
  if (declared_new_ || declaration_.waiting()) return;
  declaration_ = env_.meta().swap(kNewLogKey, 0, {}, [this](const SwapResult& result) {
    declared_new_ = result.outcome != SwapResult::kUnknown;
  });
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
  // The first chain, or the word that there is none, is written only after somebody has heard every
  // node.
  return !keys.empty() || (declared_new_ && (!asks_ || found_no_chains()));
}

std::string Refounding::trouble() const {
  if (!asks_) {
    return fmt::format(
        "etcd is new or has forgotten the log's history, so it waits until {} has heard from every "
        "log node.",
        nodes_.front());
  }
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
