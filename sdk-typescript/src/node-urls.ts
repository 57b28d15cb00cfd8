// Anyone can register an api_url on the chain, so a client checks it before it sends a request.
import ipaddr from "ipaddr.js";

const ORIGIN_PATTERN = /^https?:\/\/(\[[0-9a-f:.]+\]|[\w.-]+)(:\d{1,5})?$/i;
const PRIVATE_NAME_PATTERN = /^[^.]+$|\.(local|localdomain|internal|lan|home\.arpa)$/;
const PRIVATE_RANGES = ["private", "uniqueLocal", "carrierGradeNat"];

/** A chain in one scope may name nodes in that scope and in every earlier one. */
const SCOPES = ["public", "private", "loopback"] as const;

/** Returns undefined for a link-local, multicast, unspecified or reserved address. */
function findScope(url: string): (typeof SCOPES)[number] | undefined {
  // URL rewrites every numeric form of an address, such as 0x7f.1, to the canonical one.
  const host = new URL(url).hostname.replace(/^\[|\]$|\.+$/g, "");
  if (!ipaddr.isValid(host)) {
    if (/(^|\.)localhost$/.test(host)) return "loopback";
    return PRIVATE_NAME_PATTERN.test(host) ? "private" : "public";
  }
  const range = ipaddr.process(host).range();
  if (range === "loopback") return "loopback";
  if (PRIVATE_RANGES.includes(range)) return "private";
  return range === "unicast" ? "public" : undefined;
}

/** Requires the form http(s)://HOST[:PORT], and a host that is no more local than the chain's. */
export function isAllowedNodeUrl(apiUrl: string, chainUrl: string): boolean {
  if (!ORIGIN_PATTERN.test(apiUrl) || !URL.canParse(apiUrl)) return false;
  const scope = findScope(apiUrl);
  return (
    scope !== undefined && SCOPES.indexOf(scope) <= SCOPES.indexOf(findScope(chainUrl) ?? "private")
  );
}
