#include "pipeline/supply/way.hpp"

#include <deque>

namespace halvard::supply {
namespace {

class FollowersWay final : public Way {
 public:
  FollowersWay(Context& context, const Address& follower, const Follow& request, WayEvents events)
      : events_(std::move(events)),
        shares_(request.set.shares.size()),
        finder_(context, events_.on_change),
        link_(context.env.dial(follower)) {
    finder_.need_tables_of(request.set.source);
    link_->on_message = [this](const Message& message) { receive(message); };
    link_->on_close = [this](const std::string& /*reason*/) { end(false); };
    link_->send(request);
  }

  const CutWindow* front() override { return queue_.empty() ? nullptr : &queue_.front(); }

  std::shared_ptr<const Settings> settings() override {
    return finder_.find(queue_.front().settings_version, queue_.front().settings_at);
  }

  CutWindow pop() override {
    CutWindow window = std::move(queue_.front());
    queue_.pop_front();
    taken_ += window.weight();
    if (taken_ >= Taken::kStep) link_->send(Taken{std::exchange(taken_, 0)});
    return window;
  }

  void ask_for_excuse() override { link_->send(StillFetching{}); }

  void let_postpone(bool may) override {
    if (std::exchange(may_postpone_, may) != may) link_->send(MayPostpone{may});
  }

 private:
  void receive(const Message& message) {
    const bool goes_on = dispatch(
        message, [&](CutWindow window) { queue_.push_back(std::move(window)); },
        [&](StillFetching /*answer*/) { events_.on_excuse(); },
        [&](const NextSettings& next) { finder_.remember(next.settings); },
        [&](const ComingTable& table) { finder_.expect_table(table.part, table.first); });
    const bool fits = queue_.empty() || queue_.back().shares.size() == shares_;
    goes_on&& fits ? events_.on_change() : end(message.type == LeftBehind::kType);
  }

  void end(bool left_behind) const { std::function(events_.on_end)(left_behind); }

  WayEvents events_;
  size_t shares_;
  SettingsFinder finder_;
  std::unique_ptr<Link> link_;
  /// The follower bounds it, by `Taken`.
  std::deque<CutWindow> queue_;
  uint64_t taken_ = 0;
  bool may_postpone_ = false;
};

class OwnWay final : public Way {
 public:
  OwnWay(Context& context, const Follow& request, bool by_name, std::function<void()> on_change)
      : shelf_(by_name ? &context.env.shelf() : nullptr),
        assembler_(context, request.set, request.from, std::move(on_change), {.by_name = by_name}) {
  }

  const CutWindow* front() override {
    if (front_) return &*front_;
    std::optional<WindowInput> input = assembler_.take();
    if (!input) return nullptr;
    settings_ = input->settings;
    return &front_.emplace(cut_window(std::move(*input), shelf_));
  }

  std::shared_ptr<const Settings> settings() override { return settings_; }
  CutWindow pop() override { return std::exchange(front_, std::nullopt).value(); }

 private:
  Shelf* shelf_;
  std::optional<CutWindow> front_;
  std::shared_ptr<const Settings> settings_;
  Assembler assembler_;
};

}  // namespace

std::unique_ptr<Way> ask_follower(Context& context, const Address& follower, const Follow& request,
                                  WayEvents events) {
  return std::make_unique<FollowersWay>(context, follower, request, std::move(events));
}

std::unique_ptr<Way> read_alone(Context& context, const Follow& request, bool by_name,
                                std::function<void()> on_change) {
  return std::make_unique<OwnWay>(context, request, by_name, std::move(on_change));
}

}  // namespace halvard::supply
