#include "platform/etcd_client.hpp"

#include <fmt/ostream.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <nlohmann/json.hpp>

#include "platform/sockets.hpp"

namespace halvard::shell {
namespace {

namespace http = boost::beast::http;

/// Calls beyond this wait, so that a paused member ties up few sockets.
constexpr size_t kMaxCallsPerMember = 128;
constexpr size_t kMaxIdlePerMember = 16;
constexpr size_t kMaxReplyBytes = size_t{256} << 20;
constexpr Duration kWarmUpPause = 2s;
/// A handshake or an answer that takes longer is not waited for.
constexpr Duration kLongestWait = 8s;
/// Between handshakes that overlap. A lost packet must not hold up every call.
constexpr Duration kLeastOpeningPause = 100ms;
constexpr Duration kMostOpeningPause = 500ms;

std::string post_request(std::string_view path, const nlohmann::json& body) {
  http::request<http::string_body> request(http::verb::post, fmt::format("/v3/{}", path), 11,
                                           body.dump());
  request.set(http::field::host, "localhost");
  request.prepare_payload();
  return fmt::to_string(fmt::streamed(request));
}

}  // namespace

struct EtcdClient::Call {
  Member* member = nullptr;
  std::string request;
  /// Empty once its caller has given up.
  Done done;
  std::function<bool()> is_wanted;
  size_t written = 0;
  std::shared_ptr<Channel> channel;
  std::string unparsed;
  http::response_parser<http::string_body> parser;
  Pending deadline;
};

EtcdClient::EtcdClient(Loop& loop, TlsContexts& tls, const Network& network)
    : loop_(loop), tls_(tls), network_(network) {
  for (const Address& address : network.etcd) members_.emplace_back().address = address;
}

EtcdClient::~EtcdClient() {
  for (const Member& member : members_) {
    for (const Call& call : member.sent) call.channel->close({});
  }
}

void EtcdClient::warm_up() {
  for (Member& member : members_) {
    if (!member.idle.empty() || !member.opening.empty() ||
        Loop::now() < member.warmed_at + kWarmUpPause)
      continue;
    member.warmed_at = Loop::now();
    if (const std::optional<Route> route = network_.route(member.address)) open(member, *route);
  }
}

void EtcdClient::close_idle(size_t member, Instant before) {
  std::erase_if(members_.at(member).idle, [&](const Idle& idle) {
    if (idle.since <= before) idle.channel->close({});
    return idle.since <= before;
  });
}

std::shared_ptr<Channel> EtcdClient::take_idle(Member& member) {
  while (!member.idle.empty()) {
    std::shared_ptr<Channel> channel = std::move(member.idle.back().channel);
    member.idle.pop_back();
    char byte = 0;
    const iovec into{&byte, 1};
    if (channel->read({&into, 1}) == 0 && channel->failure().empty()) return channel;
  }
  return nullptr;
}

void EtcdClient::call(size_t member, std::string_view path, const nlohmann::json& request,
                      Duration limit, Done done, std::function<bool()> is_wanted) {
  Member& to = members_.at(member);
  Call& call = to.waiting.emplace_back();
  call.member = &to;
  call.done = std::move(done);
  call.is_wanted = std::move(is_wanted);
  call.request = post_request(path, request);
  call.parser.eager(true);
  call.parser.body_limit(kMaxReplyBytes);
  call.deadline = loop_.after(limit, [this, &call] { give_up(call); });
  serve(to);
}

void EtcdClient::serve(Member& member) {
  while (!member.waiting.empty()) {
    Call& call = member.waiting.front();
    if (call.is_wanted && !call.is_wanted()) {
      drop(call, "it is no longer needed");
      continue;
    }
    std::shared_ptr<Channel> channel = take_idle(member);
    if (!channel) return open_more(member);
    member.sent.splice(member.sent.end(), member.waiting, member.waiting.begin());
    call.channel = std::move(channel);
    write(call);
  }
}

void EtcdClient::open_more(Member& member) {
  const std::optional<Route> route = network_.route(member.address);
  if (!route) return fail_waiting(member, "it cannot be called");
  while (member.opening.size() < member.waiting.size()) {
    if (member.sent.size() + member.opening.size() >= kMaxCallsPerMember) {
      const auto unwanted = std::ranges::find_if(member.sent, [](auto& one) { return !one.done; });
      if (unwanted == member.sent.end()) return;
      unwanted->channel->close({});
      member.sent.erase(unwanted);
    }
    if (route->socket.empty() && !member.opening.empty()) {
      const Instant last = member.opening.back().began;
      const Instant due = last + std::clamp<Duration>(last - member.opening.front().began,
                                                      kLeastOpeningPause, kMostOpeningPause);
      if (Loop::now() < due) {
        member.next_opening = loop_.after(due - Loop::now(), [this, &member] { serve(member); });
        return;
      }
    }
    open(member, *route);
  }
}

void EtcdClient::open(Member& member, const Route& route) {
  const auto opening = member.opening.emplace(member.opening.end(), Opening{Loop::now()});
  opening->deadline = loop_.after(kLongestWait, [this, &member, opening] {
    member.opening.erase(opening);
    serve(member);
  });
  opening->handle = open_channel(
      loop_, tls_, route,
      [this, &member, opening](std::shared_ptr<Channel> channel, const std::string& failure) {
        const std::shared_ptr<void> running = std::move(opening->handle);
        member.opening.erase(opening);
        if (!channel) return fail_waiting(member, failure);
        member.idle.push_back({std::move(channel), Loop::now()});
        serve(member);
      });
}

void EtcdClient::fail_waiting(Member& member, const std::string& failure) {
  while (!member.waiting.empty()) drop(member.waiting.front(), failure);
}

void EtcdClient::drop(Call& call, const std::string& failure) {
  Member& member = *call.member;
  member.dropped.splice(member.dropped.end(), member.waiting, member.waiting.begin());
  call.deadline = loop_.after({}, [this, &call, failure] { finish(call, failure); });
}

void EtcdClient::write(Call& call) {
  while (call.written < call.request.size()) {
    const iovec rest{call.request.data() + call.written, call.request.size() - call.written};
    const size_t count = call.channel->write({&rest, 1});
    if (count == 0) break;
    call.written += count;
  }
  if (call.channel->write_failed() ||
      (call.written == call.request.size() && call.channel->flush())) {
    call.channel->when_readable([this, &call] { read(call); });
  } else {
    call.channel->when_writable([this, &call] { write(call); });
  }
}

void EtcdClient::read(Call& call) {
  std::array<char, 16384> chunk;  // NOLINT(*-member-init)
  const iovec into{chunk.data(), chunk.size()};
  for (size_t count = chunk.size(); count == chunk.size();) {
    count = call.channel->read({&into, 1});
    call.unparsed.append(chunk.data(), count);
  }
  loop_.note_input();
  boost::system::error_code error;
  while (!error && !call.unparsed.empty() && !call.parser.is_done()) {
    call.unparsed.erase(0, call.parser.put(boost::asio::buffer(call.unparsed), error));
  }
  if (call.parser.is_done()) return finish(call, {});
  if (error && error != http::error::need_more) return finish(call, error.message());
  if (!call.channel->failure().empty()) return finish(call, call.channel->failure());
  call.channel->when_readable([this, &call] { read(call); });
}

void EtcdClient::give_up(Call& call) {
  if (call.written == 0) return finish(call, "it does not answer");
  // The answer may yet come, and free the connection.
  call.deadline = loop_.after(kLongestWait, [this, &call] { finish(call, "it does not answer"); });
  std::exchange(call.done, {})(nullptr, "it does not answer", true);
}

void EtcdClient::finish(Call& call, std::string failure) {
  nlohmann::json reply;
  if (failure.empty()) {
    const auto& response = call.parser.get();
    reply = nlohmann::json::parse(response.body(), nullptr, false);
    if (!reply.is_object() || response.result() != http::status::ok) {
      failure = fmt::format("it answers {}: {:.200}", response.result_int(), response.body());
    }
  }
  Member& member = *call.member;
  const bool sent = call.written > 0;
  if (call.parser.is_done() && call.parser.keep_alive() && member.idle.size() < kMaxIdlePerMember) {
    member.idle.push_back({call.channel, Loop::now()});
  } else if (call.channel) {
    call.channel->close({});
  }
  const Done done = std::move(call.done);
  const bool had_channel = call.channel != nullptr;
  for (std::list<Call>* calls : {&member.dropped, &member.sent, &member.waiting}) {
    if (calls->remove_if([&call](const Call& other) { return &other == &call; }) > 0) break;
  }
  if (had_channel) serve(member);
  if (done) done(failure.empty() ? &reply : nullptr, failure, sent);
}

}  // namespace halvard::shell
