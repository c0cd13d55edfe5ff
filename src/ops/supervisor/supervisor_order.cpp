#include "ops/supervisor/supervisor_order.hpp"

#include "base/error.hpp"
#include "ops/supervisor/ask_each.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kAnswerLimit = 30s;

}  // namespace

void take_orders(shell::RealEnv& env, std::function<void(const SupervisorOrder&)> obey) {
  env.answer(SupervisorOrder::kType, [obey = std::move(obey)](const Message& message) {
    SupervisorReply reply;
    try {
      if (!dispatch(message, [&](const SupervisorOrder& order) { obey(order); })) {
        reply.error = "the order is malformed";
      }
    } catch (const std::runtime_error& error) {
      reply.error = error.what();
    }
    return Packet::of(reply);
  });
}

Message exchange(shell::RealEnv& env, const Address& to, Packet request) {
  std::optional<Message> reply;
  std::optional<std::string> failure;
  const std::unique_ptr<Link> link = env.dial(to);
  link->on_message = [&](const Message& message) { reply = message; };
  link->on_close = [&](const std::string& reason) { failure = reason; };
  link->send_packet(std::move(request));
  env.run_until([&] { return reply || failure; }, kAnswerLimit);
  if (!reply) throw Error("{}: {}", to, failure.value_or("it does not answer"));
  return *reply;
}

void order_hosts(shell::RealEnv& env, const std::vector<std::string>& hosts,
                 const SupervisorOrder& order, const Insistence& insistence) {
  const auto replies = ask_each<SupervisorReply>(env, hosts, order, insistence);
  for (const std::string& host : hosts) {
    const std::string error =
        replies.contains(host) ? replies.at(host).error : "it does not answer";
    if (!error.empty()) throw Error("{}: {}", supervisor_address(host), error);
  }
}

void give_order(shell::RealEnv& env, const Address& to, const SupervisorOrder& order) {
  const auto reply = ask<SupervisorReply>(env, to, order);
  if (!reply.error.empty()) throw Error("{}: {}", to, reply.error);
}

}  // namespace halvard::cluster
