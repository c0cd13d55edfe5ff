// An OpenID Connect provider on loopback. It has one user, and insists on PKCE.

import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

const encode = (json: object) => Buffer.from(JSON.stringify(json)).toString("base64url");

export class Provider {
  issuer = "";
  lifetimeS = 3600;
  isDown = false;
  renewals = 0;
  /** Requests for tokens that came while it was down. */
  unanswered = 0;
  /** The query of each visit to its page. */
  readonly visits: URLSearchParams[] = [];
  private readonly key = generateKeyPairSync("rsa", { modulusLength: 2048 });
  private readonly codes = new Map<string, URLSearchParams>();
  private readonly refreshTokens = new Set<string>();
  private readonly server = createServer((request, response) => {
    if (this.isDown) {
      if (request.method === "POST") this.unanswered++;
      return void response.destroy();
    }
    response.setHeader("Access-Control-Allow-Origin", "*");
    response.setHeader("Content-Type", "application/json");
    this.answer(request, response).then(
      (body) => response.end(typeof body === "string" ? body : JSON.stringify(body)),
      () => response.writeHead(400).end(JSON.stringify({ error: "invalid_grant" })),
    );
  });

  constructor(private readonly claims: object) {}

  async start(): Promise<this> {
    await once(this.server.listen(0, "127.0.0.1").unref(), "listening");
    this.issuer = `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
    return this;
  }

  close(): void {
    this.server.close().closeAllConnections();
  }

  private async answer(request: IncomingMessage, response: ServerResponse) {
    const { issuer } = this;
    const { pathname, searchParams } = new URL(request.url ?? "", issuer);
    if (pathname === "/token") return this.grant(new URLSearchParams(await text(request)));
    if (pathname === "/keys") return { keys: [this.key.publicKey.export({ format: "jwk" })] };
    if (pathname === "/ask") {
      response.setHeader("Content-Type", "text/html");
      return this.page(searchParams);
    }
    return {
      issuer,
      authorization_endpoint: `${issuer}/ask`,
      token_endpoint: `${issuer}/token`,
      jwks_uri: `${issuer}/keys`,
    };
  }

  private page(asked: URLSearchParams): string {
    this.visits.push(asked);
    const [code, state] = [randomUUID(), asked.get("state") ?? ""];
    this.codes.set(code, asked);
    const link = (name: string, query: Record<string, string>) =>
      `<a href="${asked.get("redirect_uri")}?${new URLSearchParams(query).toString()}">${name}</a>`;
    return [
      link("Allow", { code, state }),
      link("Deny", { error: "access_denied", state }),
      link("Answer another tab", { code, state: "other" }),
    ].join(" ");
  }

  private grant(form: URLSearchParams): object {
    assert.equal(form.get("client_id"), "halvard");
    if (form.get("grant_type") === "refresh_token") {
      assert(this.refreshTokens.delete(form.get("refresh_token") ?? ""), "it is used once");
      this.renewals++;
      return this.tokens({});
    }
    const asked = this.codes.get(form.get("code") ?? "");
    assert(asked && this.codes.delete(form.get("code") ?? ""), "it is used once");
    const hash = createHash("sha256").update(form.get("code_verifier") ?? "");
    assert.equal(asked.get("code_challenge_method"), "S256");
    assert.equal(asked.get("code_challenge"), hash.digest("base64url"));
    assert.equal(asked.get("redirect_uri"), form.get("redirect_uri"));
    return this.tokens({ nonce: asked.get("nonce") });
  }

  private tokens(more: object): object {
    const iat = Math.floor(Date.now() / 1000);
    const usual = { iss: this.issuer, aud: "halvard", sub: "17", iat, exp: iat + this.lifetimeS };
    const signed = `${encode({ alg: "RS256" })}.${encode({ ...usual, ...this.claims, ...more })}`;
    const signature = sign("sha256", Buffer.from(signed), this.key.privateKey);
    const refresh_token = randomUUID();
    this.refreshTokens.add(refresh_token);
    const id_token = `${signed}.${signature.toString("base64url")}`;
    return { token_type: "Bearer", access_token: "unused", id_token, refresh_token };
  }
}
