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

/// Calls beyond this fail at once, so that a paused member ties up few sockets.
constexpr size_t kMaxCallsPerMember = 128;
constexpr size_t kMaxIdlePerMember = 16;
constexpr size_t kMaxReplyBytes = size_t{256} << 20;
constexpr Duration kWarmUpPause = 2s;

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
  Done done;
  size_t written = 0;
  std::shared_ptr<void> opening;
  std::shared_ptr<Channel> channel;
  std::string unparsed;
  http::response_parser<http::string_body> parser;
  Pending deadline;
};

EtcdClient::EtcdClient(Loop& loop, TlsContexts& tls, const Network& network)
    : loop_(loop), tls_(tls), network_(network) {
  for (const Address& address : network.etcd) members_.push_back({address});
}

EtcdClient::~EtcdClient() {
  for (const Call& call : calls_) {
    if (call.channel) call.channel->close({});
  }
}

void EtcdClient::warm_up() {
  for (Member& member : members_) {
    if (!member.idle.empty() || Loop::now() < member.warmed_at + kWarmUpPause) continue;
    member.warmed_at = Loop::now();
    const std::optional<Route> route = network_.route(member.address);
    if (!route) continue;
    member.warming = open_channel(loop_, tls_, *route,
                                  [&member](std::shared_ptr<Channel> channel, const std::string&) {
                                    if (channel) member.idle.push_back(std::move(channel));
                                  });
  }
}

void EtcdClient::close_idle(size_t member) {
  for (const auto& channel : std::exchange(members_.at(member).idle, {})) channel->close({});
}

std::shared_ptr<Channel> EtcdClient::take_idle(Member& member) {
  while (!member.idle.empty()) {
    std::shared_ptr<Channel> channel = std::move(member.idle.back());
    member.idle.pop_back();
    char byte = 0;
    const iovec into{&byte, 1};
    if (channel->read({&into, 1}) == 0 && channel->failure().empty()) return channel;
  }
  return nullptr;
}

void EtcdClient::call(size_t member, std::string_view path, const nlohmann::json& request,
                      Duration limit, Done done) {
  Call& call = calls_.emplace_back();
  call.member = &members_.at(member);
  call.done = std::move(done);
  call.request = post_request(path, request);
  call.parser.eager(true);
  call.parser.body_limit(kMaxReplyBytes);

  const bool crowded = ++call.member->calls > kMaxCallsPerMember;
  call.deadline = loop_.after(limit, [this, &call] { finish(call, "it does not answer"); });
  if (!crowded) call.channel = take_idle(*call.member);
  if (call.channel) return write(call);
  const std::optional<Route> route = network_.route(call.member->address);
  if (crowded || !route) {
    call.deadline = loop_.after({}, [this, &call] { finish(call, "it cannot be called"); });
    return;
  }
  call.opening =
      open_channel(loop_, tls_, *route,
                   [this, &call](std::shared_ptr<Channel> channel, const std::string& failure) {
                     if (!channel) return finish(call, failure);
                     call.channel = std::move(channel);
                     write(call);
                   });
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

void EtcdClient::finish(Call& call, std::string failure) {
  nlohmann::json reply;
  if (failure.empty()) {
    const auto& response = call.parser.get();
    reply = nlohmann::json::parse(response.body(), nullptr, false);
    if (!reply.is_object() || response.result() != http::status::ok) {
      failure = fmt::format("it answers {}: {:.200}", response.result_int(), response.body());
    }
  }
  if (call.parser.is_done() && call.parser.keep_alive() &&
      call.member->idle.size() < kMaxIdlePerMember) {
    call.member->idle.push_back(call.channel);
  } else if (call.channel) {
    call.channel->close({});
  }
  --call.member->calls;
  const Done done = std::move(call.done);
  const bool sent = call.written > 0;
  calls_.remove_if([&call](const Call& other) { return &other == &call; });
  done(failure.empty() ? &reply : nullptr, failure, sent);
}

}  // namespace halvard::shell
