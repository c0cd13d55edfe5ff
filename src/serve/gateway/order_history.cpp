#include "serve/gateway/order_history.hpp"

#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/ingest/orders/given_order.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/orders.hpp"
#include "serve/gateway/order_search.hpp"

namespace halvard::gateway {
namespace {

constexpr uint64_t kUsualOrdersAtOnce = 20;
constexpr uint64_t kMaxOrdersAtOnce = 100;
/// After this long a page ends early, well before its client gives up.
constexpr Duration kOrderPagePatience = 2s;
/// Added to a cursor that is no order's entry, but where the search for one has got to.
constexpr uint64_t kSearching = uint64_t{1} << 52;

Json describe_order(const GivenOrder& order) {
  const bool noted = order.kind == Command::Kind::kNote;
  return {{"command", noted ? order.noted : std::string(command_name(order.kind))},
          {"detail", order.detail},
          {"run", run_or_null(order.run)},
          {"by", order.by},
          {"time_ns", order.time_ns},
          {"era", order.era},
          {"at", order.at.value}};
}

class OrderPage {
 public:
  OrderPage(Env& env, log::Client& log, std::string stream, uint64_t limit, Ask ask,
            const Request& request, Respond respond)
      : log_(log),
        ask_(std::move(ask)),
        visitor_(request.scope.is_limited() ? std::optional(request.user) : std::nullopt),
        stream_(std::move(stream)),
        limit_(limit),
        respond_(std::move(respond)),
        giving_up_(env.after(kOrderPagePatience, [this] {
          const bool searched = search_ && search_->before() + kSearching != next_;
          if (searched) next_ = search_->before() + kSearching;
          if (!orders_.empty() || lost_ || searched || has_passed_over_) return finish();
          answer(error_response(Status::kUnavailable,
                                "the log does not give the orders: no ingest can write the timing "
                                "stream, or no log node reads it"));
        })) {}

  void read_newest(CommandClient& commands) {
    asking_ = commands.send({.kind = Command::Kind::kStopRun, .wants_ticket = true},
                            [this](const CommandReply& reply) {
                              if (reply.error.empty()) return read_from(reply.last_order);
                              answer(error_response(Status::kUnavailable, reply.error));
                            });
  }

  void read_from(std::optional<Offset> entry) {
    next_ = entry;
    reader_.reset();
    search_.reset();
    if (!next_ || orders_.size() == limit_) return finish();
    if (next_->value > kSearching) {
      search_.emplace(log_, stream_, *next_ - kSearching,
                      [this](std::optional<Offset> found) { read_from(found); });
      return;
    }
    const auto on_gone = [this, at = *next_](const std::string& /*sentence*/) {
      lost_ = true;
      read_from(at == Offset{} ? std::nullopt : std::optional(at + kSearching));
    };
    reader_ =
        log_.read({.stream = stream_, .from = *next_, .slice = {.whole = true}, .on_gone = on_gone},
                  [this](const log::Delivery& found) { take(found); });
  }

 private:
  void take(const log::Delivery& found) {
    const auto order = order_in(found);
    if (!order) {
      return answer(error_response(Status::kBadRequest, "'from' must be the 'older' of a page"));
    }
    if (!visitor_ || order->run == kNoRun) return go_on(*order, !visitor_ || order->by == visitor_);
    if (sees_.contains(order->run)) return go_on(*order, sees_.at(order->run));
    const auto learn = [this, order = *order](const Answer& run) {
      if (run.status == Status::kUnavailable)
        return answer(error_response(run.status, run.body.text()));
      go_on(order, sees_[order.run] = run.status == Status::kOk);
    };
    asking_about_run_ =
        ask_({.run = order->run, .results = ResultsWanted{.only_run = true}}, learn);
    const std::unique_ptr<log::Reader> finished = std::move(reader_);
  }

  void go_on(const GivenOrder& order, bool is_shown) {
    if (is_shown) orders_.push_back(describe_order(order));
    has_passed_over_ = has_passed_over_ || !is_shown;
    read_from(order.previous);
  }

  void finish() {
    answer(json_response(
        {{"orders", orders_}, {"older", next_ ? Json(next_->value) : Json()}, {"lost", lost_}}));
  }

  void answer(Response response) {
    giving_up_.cancel();
    asking_.cancel();
    const Work asked = std::move(asking_about_run_);
    search_.reset();
    const std::unique_ptr<log::Reader> finished = std::move(reader_);
    std::exchange(respond_, {})(std::move(response));
  }

  log::Client& log_;
  Ask ask_;
  /// Who asks, if only their own orders and those about runs that they see are listed.
  std::optional<std::string> visitor_;
  std::map<RunId, bool> sees_;
  bool has_passed_over_ = false;
  std::string stream_;
  uint64_t limit_;
  Respond respond_;
  Json orders_ = Json::array();
  std::optional<Offset> next_;
  bool lost_ = false;
  std::optional<OrderSearch> search_;
  std::unique_ptr<log::Reader> reader_;
  Pending asking_;
  Work asking_about_run_;
  Pending giving_up_;
};

}  // namespace

Work read_order_history(Env& env, log::Client& log, CommandClient& commands,
                        const Instrument& instrument, const Ask& ask, const Request& request,
                        Respond respond) {
  const Json query = query_as_json(request, {});
  const Fields fields(query, "the query", {"from", "limit"});
  const auto from = fields.maybe<uint64_t>("from");
  const uint64_t limit = fields.get("limit", kUsualOrdersAtOnce);
  if (limit == 0 || limit > kMaxOrdersAtOnce) {
    throw Refusal(Status::kBadRequest, "'limit' must be from 1 to {}", kMaxOrdersAtOnce);
  }
  auto page = std::make_shared<OrderPage>(env, log, instrument.stream_of(kTimingSource), limit, ask,
                                          request, std::move(respond));
  if (from) {
    page->read_from(Offset{*from});
  } else {
    page->read_newest(commands);
  }
  return page;
}

}  // namespace halvard::gateway
