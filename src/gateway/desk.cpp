#include "gateway/desk.hpp"

#include "gateway/describe.hpp"
#include "gateway/orders.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxFramesAtOnce = 1000;
constexpr double kMaxWaitSeconds = 10;
/// Frames that exist are waited for this long, whatever the caller's `wait`.
constexpr Duration kLogPatience = 2s;

/// A query as the JSON object that it stands for. Only `texts` stay text.
Json query_as_json(const Request& request, const std::vector<std::string_view>& texts) {
  Json json = Json::object();
  for (const auto& [key, text] : request.query) {
    Json& value = json[key] = text;
    if (std::ranges::find(texts, key) != texts.end()) continue;
    if (const auto whole = parse_number<uint64_t>(text)) {
      value = *whole;
    } else if (const auto number = parse_number<double>(text); number && std::isfinite(*number)) {
      value = *number;
    } else if (text == "true" || text == "false") {
      value = text == "true";
    }
  }
  return json;
}

Response frames_response(const std::vector<Bytes>& frames, std::optional<uint64_t> seq) {
  std::string text = R"({"frames":[)";
  for (const Bytes& frame : frames) {
    if (&frame != frames.data()) text += ',';
    text += frame.text();
  }
  text += fmt::format(R"(],"seq":{}}})", seq ? std::to_string(*seq) : "null");
  return {.body = {Bytes::copy_of(text)}};
}

/// A request for frames that waits until there are some.
class Poll {
 public:
  Poll(Env& env, Feed& feed, std::optional<uint64_t> after, Duration wait, Respond respond)
      : env_(env),
        feed_(feed),
        respond_(std::move(respond)),
        cursor_(feed, after, [this] { collect(); }) {
    const bool behind = !feed.settled() || after.value_or(feed.newest()) < feed.newest();
    deadline_ = env.after(behind ? std::max(wait, kLogPatience) : wait, [this] { finish(); });
    collect();
  }

 private:
  void collect() {
    if (!deadline_.waiting()) return;
    const bool had_none = frames_.empty();
    while (frames_.size() < kMaxFramesAtOnce) {
      std::optional<Bytes> frame = cursor_.take();
      if (!frame) break;
      frames_.push_back(std::move(*frame));
    }
    if (frames_.empty()) return;
    if (frames_.size() == kMaxFramesAtOnce || cursor_.position() >= feed_.newest()) return finish();
    if (had_none) deadline_ = env_.after(100ms, [this] { finish(); });
  }

  void finish() {
    deadline_.cancel();
    respond_(frames_response(frames_, cursor_.position()));
  }

  Env& env_;
  Feed& feed_;
  Respond respond_;
  Feed::Cursor cursor_;
  std::vector<Bytes> frames_;
  Pending deadline_;
};

/// A command on its way from a request's body.
struct Order {
  std::string body;
  shell::Principal giver;
  Command command;
  std::optional<Response> refused;

  void read(const Instrument& instrument) {
    try {
      command = parse_command(instrument, parse_json(body));
      command.by = giver.name;
      if (command.kind == Command::Kind::kCloseSource &&
          !giver.may(Right::kAdminister, instrument.name)) {
        throw Refusal(Status::kForbidden, "closing a source needs the right to administer {}",
                      instrument.name);
      }
    } catch (const Refusal& refusal) {
      refused = error_response(refusal.status(), refusal.what());
    }
  }
};

Response response_to(const CommandReply& reply) {
  if (!reply.error.empty()) {
    return error_response(reply.in_doubt ? Status::kUnavailable : Status::kConflict, reply.error);
  }
  return json_response({{"at", reply.at.value},
                        {"run", run_or_null(reply.run)},
                        {"histogram", reply.histogram != 0 ? Json(reply.histogram) : Json()}});
}

}  // namespace

Work Desk::frames(const Request& request, const Respond& respond) {
  const Json query = query_as_json(request, {});
  const Fields fields(query, "the query", {"last", "after", "wait"});
  Feed& feed = stage_.feed();
  if (const auto last = fields.maybe<size_t>("last")) {
    if (!feed.settled()) throw Refusal(Status::kUnavailable, "this gateway is still starting");
    const auto& recent = feed.recent();
    std::vector<Bytes> frames;
    for (size_t at = recent.size() - std::min(*last, recent.size()); at < recent.size(); ++at) {
      frames.push_back(recent[at].json);
    }
    respond(frames_response(frames, Feed::Cursor(feed, std::nullopt, [] {}).position()));
    return nullptr;
  }
  const double wait = std::clamp(fields.get("wait", 0.0), 0.0, kMaxWaitSeconds);
  return std::make_shared<Poll>(env_, feed, fields.maybe<uint64_t>("after"),
                                std::chrono::duration_cast<Duration>(wait * 1s), respond);
}

std::shared_ptr<void> Desk::take_ticket(Load share) {
  if (load_.count + share.count > kMaxDownloads || load_.bytes > kMaxDownloadBytes) {
    throw Refusal(Status::kUnavailable, "too many downloads of {} are under way",
                  stage_.instrument().name);
  }
  load_.count += share.count;
  load_.bytes += share.bytes;
  return {this, [this, share](void* /*self*/) {
            load_.count -= share.count;
            load_.bytes -= share.bytes;
          }};
}

Work Desk::picture(const std::string& histogram, const Request& request, Respond respond) {
  Json query = query_as_json(request, {"sum", "bank", "format", "normalise"});
  const auto format = query.value<std::string>("format", "binary");
  const auto normalise = query.value<std::string>("normalise", "");
  const auto after = value_as<uint64_t>(query.value("after", Json(0U)), "after");
  for (const char* key : {"format", "normalise", "after"}) query.erase(key);
  query["histogram"] = histogram;
  View view = parse_view(stage_.instrument(), query);
  view.download = true;
  if (format == "csv") {
    view.csv = parse_normalisation(stage_.instrument(), normalise);
  } else if (format != "binary" || !normalise.empty()) {
    throw Refusal(Status::kBadRequest, "'format' is binary or csv, and only csv can be normalised");
  }
  auto done = [this, view, respond = std::move(respond),
               ticket = take_ticket({.count = 1})](const Answer& answer) {
    try {
      respond(download(view, answer));
    } catch (const Refusal& refusal) {
      respond(error_response(refusal.status(), refusal.what()));
    }
  };
  return stage_.ask({.view = std::move(view), .seq = after}, std::move(done));
}

Response Desk::download(const View& view, const Answer& answer) {
  if (answer.status != Status::kOk) return error_response(answer.status, answer.body.text());
  Response response{.ticket = take_ticket({.bytes = answer.body.size()})};
  if (!view.csv) {
    response.content_type = "application/octet-stream";
    response.body = {Bytes(std::vector<uint8_t>(sizeof(uint32_t))), answer.body};
    return response;
  }
  // Both names have passed `check_name`. A run's title never goes into a file name.
  const bool of_run = view.span.kind == Span::Kind::kRun && view.span.number != kNoRun;
  response.headers["Content-Disposition"] = fmt::format(
      R"(attachment; filename="{}-{}-{}.csv")", stage_.instrument().name, view.histogram,
      of_run ? fmt::format("run-{}", view.span.number) : fmt::format("frame-{}", answer.seq));
  response.content_type = "text/csv; charset=utf-8";
  response.body = {answer.body};
  return response;
}

Work Desk::runs(std::optional<RunId> run, Respond respond) {
  return stage_.ask({.run = run}, [respond = std::move(respond)](const Answer& answer) {
    const bool found = answer.status == Status::kOk;
    respond(found ? Response{.body = {answer.body}}
                  : error_response(answer.status, answer.body.text()));
  });
}

Work Desk::command(const std::string& body, const shell::Principal& giver, Respond respond) {
  Allowance& rate =
      command_rates_.try_emplace(giver.name, kCommandsPerSecond, kCommandBurst).first->second;
  if (!rate.take(env_.now())) {
    throw Refusal(Status::kTooManyRequests, "over {} commands a second", kCommandsPerSecond);
  }
  // A large mask takes tens of milliseconds to read, which no frame should wait for.
  const auto order = std::make_shared<Order>(Order{.body = body, .giver = giver});
  const auto step = std::make_shared<Pending>();
  auto read = [order, wanted = std::weak_ptr(step), instrument = instrument_] {
    if (!wanted.expired()) order->read(*instrument);
  };
  *step = env_.offload(std::move(read), [this, order, &next = *step, respond = std::move(respond)] {
    if (order->refused) return respond(*order->refused);
    next = commands_->send(order->command,
                           [respond](const CommandReply& reply) { respond(response_to(reply)); });
  });
  return step;
}

}  // namespace halvard::gateway
