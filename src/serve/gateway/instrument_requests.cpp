#include "serve/gateway/instrument_requests.hpp"

#include "formats/proposals.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/orders.hpp"
#include "serve/gateway/absent_sources.hpp"
#include "serve/gateway/file_download.hpp"
#include "serve/gateway/order_history.hpp"
#include "serve/gateway/run_opening.hpp"
#include "serve/gateway/sensor_logs.hpp"
#include "serve/gateway/user_lane.hpp"
#include "serve/gateway/window_readings.hpp"

namespace halvard::gateway {
namespace {

/// Ingest may be waiting for the archive to give it the kept answers, and a close must not. After
/// this long, its note is told from a repeat only by the recent ones.
constexpr Duration kKeptAnswersPatience = 2s;
constexpr double kLongestRunWaitS = 5;

/// A command on its way from a request's body.
struct ParsedCommand {
  std::shared_ptr<const std::string> body;
  Duration unread;
  shell::Principal giver;
  Scope scope;
  Command command;
  std::optional<Response> refused;
  std::optional<Json> json;
  std::optional<FetchedSettings> in_force;
  /// It is to be read again, with `in_force`.
  bool needs_settings = false;
  /// Asks whether an earlier try has acted, where the command's own stream is not sure to tell.
  std::optional<Command> recall;

  /// An empty cause changes nothing.
  void refuse_unless_repeated(const std::string& cause) {
    if (cause.empty()) return;
    refused = error_response(Status::kConflict, cause);
    recall = command;
    recall->only_recalls = true;
  }

  void read(const Instrument& instrument) {
    try {
      if (!json) json = parse_json(*std::exchange(body, {}), kMaxCommandKeys);
      needs_settings = !in_force && needs_description(*json);
      if (needs_settings && (*json)["command"] == "set_description" &&
          !giver.may_describe(instrument.name)) {
        needs_settings = false;
        throw Refusal(Status::kForbidden, "{}'s token does not have the right to describe {}",
                      giver.name, instrument.name);
      }
      if (needs_settings) return;
      const FetchedSettings fetched = in_force.value_or(FetchedSettings());
      if (!fetched.failure.empty()) throw Refusal(Status::kUnavailable, "{}", fetched.failure);
      // The description that refuses it may have changed since that try.
      if (in_force) recall = recall_of(*json);
      command = parse_command(instrument, *std::exchange(json, {}), fetched.settings);
      recall.reset();
      command.by = giver.name;
      // A ticket taken now would not cover what its giver has done meanwhile at another gateway.
      if (!command.ticket && unread > kUnreadCommandTime) {
        throw Refusal(Status::kUnavailable,
                      "this gateway was held up for {:.1f} s, so it has not passed the command on",
                      to_seconds(unread));
      }
      if (overrides_sources(command) && !giver.may(Right::kAdminister, instrument.name)) {
        throw Refusal(
            Status::kForbidden, "{} needs the right to administer {}",
            command.kind == Command::Kind::kCloseSource ? "closing a source" : "restarting timing",
            instrument.name);
      }
      scope.confine(command);
      // Only the timing stream keeps answers for long, and it has the note of a close.
      if (command.kind == Command::Kind::kCloseSource && command.lasting)
        recall = Command{.id = command.id, .lasting = true, .only_recalls = true};
    } catch (const Refusal& refusal) {
      refused = error_response(refusal.status(), refusal.what());
    }
  }
};

/// A command's steps, which end if this is dropped.
struct Steps {
  Pending next;
  Pending noting;
  Pending hurrying;
  Work fetching;
  Work finding_absent;
};

Response response_to(const CommandReply& reply, Json answer = Json::object()) {
  if (reply.error == kForgottenCommand) {
    Response response = json_response({{"error", reply.error}, {"in_doubt", true}});
    response.status = Status::kConflict;
    return response;
  }
  if (reply.error.ends_with(kNotOfYourProposals))
    return error_response(Status::kForbidden, reply.error);
  if (!reply.error.empty()) {
    return error_response(reply.in_doubt ? Status::kUnavailable : Status::kConflict, reply.error);
  }
  answer.update({{"at", reply.at.value},
                 {"run", run_or_null(reply.run)},
                 {"histogram", reply.histogram != 0 ? Json(reply.histogram) : Json()}});
  if (reply.queued) answer["at"] = nullptr;
  if (reply.awaits_pulse) answer["awaits_pulse"] = true;
  if (reply.may_stop_later_run) answer["may_stop_later_run"] = true;
  return json_response(answer);
}

/// It has the command's id, so that a repeat is noted once.
Command note_of_close(const Command& command, const CommandReply& reply) {
  return {.kind = Command::Kind::kNote,
          .id = reply.id,
          .by = command.by,
          .at = reply.at,
          .name = command.name,
          .noted = std::string(command_name(command.kind)),
          .lasting = command.id != 0};
}

RunId run_in_path(const Request& request) {
  if (const auto run = parse_number<RunId>(request.path.back())) return *run;
  throw Refusal(Status::kNotFound, "there is no run '{:.200}'", request.path.back());
}

Duration wait_in(const Fields& query) {
  const double wait_s = query.get("wait", 0.0);
  if (wait_s < 0 || wait_s > kLongestRunWaitS)
    throw Refusal(Status::kBadRequest, "'wait' must be from 0 to {} seconds", kLongestRunWaitS);
  return Duration(std::llround(wait_s * 1e9));
}

std::function<void(Answer)> passing_json_to(Respond respond) {
  return [respond = std::move(respond)](const Answer& answer) {
    const bool found = answer.status == Status::kOk;
    respond(found ? Response{.body = {answer.body}}
                  : error_response(answer.status, answer.body.text()));
  };
}

}  // namespace

Ask InstrumentRequests::ask_for(const Request& request) const {
  return [this, scope = request.scope](Question question, std::function<void(Answer)> done) {
    question.scope = scope;
    return unlimited_ask_(std::move(question), std::move(done));
  };
}

std::shared_ptr<void> InstrumentRequests::take_ticket(Load share) {
  if (load_.count + share.count > kMaxDownloads || load_.bytes > kMaxDownloadBytes) {
    throw Refusal(Status::kUnavailable, "too many downloads of {} are under way",
                  instrument_->name);
  }
  load_.count += share.count;
  load_.bytes += share.bytes;
  return {this, [this, share](void* /*self*/) {
            load_.count -= share.count;
            load_.bytes -= share.bytes;
          }};
}

Work InstrumentRequests::picture(const Request& request, Respond respond) {
  Json query = query_as_json(request, {"sum", "bank", "format", "normalise"});
  const auto format = query.value<std::string>("format", "binary");
  const auto normalise = query.value<std::string>("normalise", "");
  const auto after = value_as<uint64_t>(query.value("after", Json(0U)), "after");
  const auto stale = value_as<bool>(query.value("stale", Json(false)), "stale");
  for (const char* key : {"format", "normalise", "after", "stale"}) query.erase(key);
  query["histogram"] = request.path.back();
  View view = parse_view(*instrument_, query);
  view.download = true;
  if (format == "csv") {
    if (view.mask) throw Refusal(Status::kBadRequest, "a mask has no CSV form");
    view.csv = parse_normalisation(*instrument_, normalise);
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
  return ask_for(request)({.view = std::move(view), .number = after, .stale = stale},
                          std::move(done));
}

Response InstrumentRequests::download(const View& view, const Answer& answer) {
  if (answer.status != Status::kOk) return error_response(answer.status, answer.body.text());
  Response response{.ticket = take_ticket({.bytes = answer.body.size()})};
  if (!view.csv) {
    response.content_type = "application/octet-stream";
    response.body = {Bytes(std::vector<uint8_t>(sizeof(uint32_t))), answer.body};
    return response;
  }
  // These names have passed `check_name`. A run's title never goes into a file name.
  const std::string bank = view.bank ? "-" + every_bank(*instrument_)[*view.bank].name : "";
  response.headers["Content-Disposition"] =
      fmt::format(R"(attachment; filename="{}-{}{}-{}.csv")", instrument_->name, view.histogram,
                  bank, answer.extent);
  if (!answer.notes.empty()) response.headers["Halvard-Notes"] = notes_header(answer.notes);
  response.content_type = "text/csv; charset=utf-8";
  response.body = {answer.body};
  return response;
}

Work InstrumentRequests::run(const Request& request, Respond respond) {
  const RunId run = run_in_path(request);
  const Json query = query_as_json(request, {});
  const Fields fields(query, "the query", {"stale", "wait", "rates"});
  return ask_for(request)({.run = run,
                           .stale = fields.get("stale", false),
                           .for_finish = wait_in(fields),
                           .with_rates = fields.get("rates", false)},
                          passing_json_to(std::move(respond)));
}

Work InstrumentRequests::results(const Request& request, Respond respond) {
  const RunId run = run_in_path(request);
  const Json query = query_as_json(request, {"name"});
  const Fields fields(query, "the query", {"name", "after", "wait", "stale"});
  const ResultsWanted wanted{fields.get<std::string>("name", ""), fields.maybe<uint64_t>("after"),
                             wait_in(fields)};
  // A list is small, and any number of viewers may wait for one.
  return ask_for(request)(
      {.run = run, .stale = fields.get("stale", false), .results = wanted},
      passing_json_to(wanted.name.empty() ? std::move(respond) : counted(std::move(respond))));
}

Work InstrumentRequests::file(const Request& request, Respond respond) {
  return download_run_file(
      env_, *instrument_, ask_for(request), request,
      [respond = std::move(respond), ticket = take_ticket({.count = 1})](Response response) {
        response.ticket = ticket;
        respond(std::move(response));
      });
}

Work InstrumentRequests::runs(const Request& request, Respond respond) {
  Request rest = request;
  RunFilter filter = RunFilter::take_from(rest.query);
  const Json query = query_as_json(rest, {});
  const Fields fields(query, "the query",
                      {"title", "field.NAME", "sensor.NAME", "before", "limit", "stale"});
  const RunPage page{fields.maybe<RunId>("before"), fields.get("limit", RunPage().limit),
                     std::move(filter)};
  if (page.limit == 0 || page.limit > kMaxRunsAtOnce) {
    throw Refusal(Status::kBadRequest, "'limit' must be from 1 to {}", kMaxRunsAtOnce);
  }
  return ask_for(request)({.page = page, .stale = fields.get("stale", false)},
                          passing_json_to(std::move(respond)));
}

Work InstrumentRequests::orders(const Request& request, Respond respond) {
  if (!log_) log_ = log::make_client(env_, cluster_.roster());
  return read_order_history(env_, *log_, *commands_, *instrument_, ask_for(request), request,
                            counted(std::move(respond)));
}

Work InstrumentRequests::readings(const Request& request, Respond respond) {
  if (!log_) log_ = log::make_client(env_, cluster_.roster());
  return read_window_readings(env_, *log_, *instrument_, ask_for(request), request,
                              counted(std::move(respond)));
}

Work InstrumentRequests::logs(const Request& request, Respond respond) {
  if (!log_) log_ = log::make_client(env_, cluster_.roster());
  return read_sensor_logs(env_, *log_, *instrument_, ask_for(request), request,
                          counted(std::move(respond)));
}

Work InstrumentRequests::curve(const Request& request, const WriteCanSas& write_cansas,
                               Respond respond) {
  return download_curve(env_, *instrument_, ask_for(request), write_cansas, request,
                        counted(std::move(respond)));
}

Respond InstrumentRequests::counted(Respond respond) {
  return
      [this, respond = std::move(respond), ticket = take_ticket({.count = 1})](Response response) {
        size_t bytes = 0;
        for (const Bytes& piece : response.body) bytes += piece.size();
        try {
          response.ticket = take_ticket({.bytes = bytes});
        } catch (const Refusal& refusal) {
          response = error_response(refusal.status(), refusal.what());
        }
        respond(std::move(response));
      };
}

Work InstrumentRequests::ticket(const Request& request, Respond respond) {
  const Json query = query_as_json(request, {"source"});
  const auto source = Fields(query, "the query", {"source"}).maybe<std::string>("source");
  // Any command for the same stream will do.
  const Command command{.kind = source ? Command::Kind::kCloseSource : Command::Kind::kStopRun,
                        .name = source.value_or(""),
                        .wants_ticket = true};
  return std::make_shared<Pending>(
      commands_->send(command, [respond = std::move(respond)](const CommandReply& reply) {
        respond(reply.error.empty() ? json_response({{"ticket", reply.ticket.value}})
                                    : response_to(reply));
      }));
}

Work InstrumentRequests::opening(const Request& request, Respond respond) {
  limit_rate(request.user);
  return change_opening(env_, editor_, ask_for(request), run_in_path(request), request,
                        std::move(respond));
}

void InstrumentRequests::limit_rate(const std::string& giver, const char* kind) {
  Allowance& rate =
      command_rates_.try_emplace({giver, kind}, kCommandsPerSecond, kCommandBurst).first->second;
  if (!rate.take(env_.now())) {
    throw Refusal(Status::kTooManyRequests, "over {} {} a second", kCommandsPerSecond, kind);
  }
}

Work InstrumentRequests::reduction(const Request& request, const shell::Principal& giver,
                                   Respond respond) {
  limit_rate(giver.name);
  return reductions_.take(ask_for(request), run_in_path(request), request, giver.name,
                          std::move(respond));
}

Work InstrumentRequests::publication(const Request& request, const shell::Principal& giver,
                                     Respond respond) {
  limit_rate(giver.name, "results");
  return results_.take(ask_for(request), run_in_path(request), request, giver.name,
                       std::move(respond));
}

Work InstrumentRequests::command(const Request& request, const shell::Principal& giver,
                                 Respond respond) {
  limit_rate(giver.name);
  // A large mask takes tens of milliseconds to read, which no frame should wait for. Nor
  // should another instrument's commands, or another user's.
  const std::string lane = fmt::format("{}/{}", instrument_->name, lane_of(giver.name));
  const auto order = std::make_shared<ParsedCommand>(ParsedCommand{
      .body = request.body, .unread = request.unread, .giver = giver, .scope = request.scope});
  const auto steps = std::make_shared<Steps>();
  auto read = [order, wanted = std::weak_ptr(steps), instrument = instrument_] {
    if (!wanted.expired()) order->read(*instrument);
  };
  auto answer = [this, order, &finding = steps->finding_absent, &noting = steps->noting,
                 &hurrying = steps->hurrying, respond](const CommandReply& reply) {
    if (order->command.kind == Command::Kind::kCloseSource && reply.error.empty()) {
      // It went into the source's own stream, and the history is in timing's.
      const auto send_note = [this, &noting, &hurrying, respond, reply](const Command& note) {
        noting = commands_->send(note, [&hurrying, respond, reply](const CommandReply& noted) {
          hurrying.cancel();
          respond(response_to(noted.error.empty() ? reply : noted));
        });
      };
      Command note = note_of_close(order->command, reply);
      send_note(note);
      if (std::exchange(note.lasting, false))
        hurrying = env_.after(kKeptAnswersPatience, [send_note, note] { send_note(note); });
      return;
    }
    if (order->command.kind != Command::Kind::kStartRun || !reply.error.empty()) {
      return respond(response_to(reply));
    }
    finding = find_absent_sources(
        env_, *file_.current(), *instrument_, reply.sources,
        [respond, reply = reply](const AbsentSources& absent) mutable {
          // Its record says so too.
          reply.queued = reply.queued || reply.awaits_pulse;
          const std::vector<std::string> none;
          respond(response_to(reply, {{"absent", absent.certain ? absent.names : none},
                                      {"perhaps_absent", absent.certain ? none : absent.names}}));
        });
  };
  auto send_new = [this, order, &next = steps->next, respond, answer] {
    if (order->refused) return respond(*order->refused);
    next = commands_->send(order->command, answer);
  };
  auto send = [this, order, &next = steps->next, respond = std::move(respond), send_new] {
    if (order->command.kind == Command::Kind::kStartRun && !order->refused)
      order->refuse_unless_repeated(no_start_());
    if (!order->recall) return send_new();
    next = commands_->send(*order->recall, [respond, send_new](const CommandReply& reply) {
      reply.error == kUnknownCommand ? send_new() : respond(response_to(reply));
    });
  };
  auto read_again = [this, order, &next = steps->next, lane, read, send](FetchedSettings settings) {
    order->in_force = std::move(settings);
    next = env_.offload_in(lane, read, send);
  };
  steps->next =
      env_.offload_in(lane, read, [this, order, &fetching = steps->fetching, read_again, send] {
        if (!order->needs_settings) return send();
        fetching = fetch_settings_(read_again);
      });
  return steps;
}

}  // namespace halvard::gateway
