"""A marketplace: it reserves at checkout, captures what ships, splits the proceeds and refunds.

Kill it, the gateway or a ledger's leader at any time, and run it again. Each step has a fixed
Idempotency-Key, so it applies once, and the books take each event once.
"""

import argparse
import json
import sqlite3
import threading
import time

from gateway import Gateway, GatewayError, require_completed

LEDGERS = {"buyer": 0, "market": 1, "seller": 0, "courier": 1, "affiliate": 2}
ORDER_AMOUNT = 1000
SHIPPED_AMOUNT = 800
SHARES = {"seller": 500, "courier": 100, "affiliate": 50}
RETURNED_AMOUNT = 100
EVENT_TIMEOUT_SECONDS = 300


class Books:
    """The marketplace's database. It learns every balance from webhooks."""

    def __init__(self, path):
        self.lock = threading.Lock()
        self.database = sqlite3.connect(path, check_same_thread=False)
        self.database.executescript("""
            CREATE TABLE IF NOT EXISTS orders (number PRIMARY KEY, hold_id UNIQUE);
            CREATE TABLE IF NOT EXISTS events (id PRIMARY KEY, delivery_count DEFAULT 1);
            CREATE TABLE IF NOT EXISTS postings (address, sequence, amount);
        """)

    def run_statement(self, statement, *parameters):
        with self.lock, self.database:
            return self.database.execute(statement, parameters).fetchone()

    def store_event(self, event):
        """Stores the event's id in the transaction of its effect, so a repeat has no effect."""
        with self.lock, self.database:
            repeat = self.database.execute(
                "UPDATE events SET delivery_count = delivery_count + 1 WHERE id = ?", [event["id"]]
            )
            if repeat.rowcount > 0:
                return
            self.database.execute("INSERT INTO events (id) VALUES (?)", [event["id"]])
            entry = event["data"].get("entry")
            if entry is None:
                return  # The wallet has replaced the gateway's key.
            sign = -1 if entry["type"] in ("debit", "withdrawal") else 1
            amount = sign * (int(entry["amount"]) + int(entry["fee"]))
            self.database.execute(
                "INSERT INTO postings VALUES (?, ?, ?)",
                [event["data"]["address"], entry["sequence"], amount],
            )

    def get_account(self, address):
        """Returns the booked balance, and the sequence number of its newest entry."""
        return self.run_statement(
            "SELECT ifnull(sum(amount), 0), ifnull(max(sequence), 0) FROM postings WHERE address = ?",
            address,
        )


def check_out(gateway, books, wallets, order):
    """Returns the path of the order's hold, once the marketplace has checked it."""
    buyer, market = wallets["buyer"], wallets["market"]
    holds = f"/v1/wallets/{market['id']}/payers/{buyer['address']}/holds"
    stored = books.run_statement("SELECT hold_id FROM orders WHERE number = ?", order)
    if stored:
        return f"{holds}/{stored[0]}"
    # The buyer's step. A buyer with a wallet elsewhere sends the marketplace the hold's id.
    terms = {
        "key": market["key"],
        "to": market["address"],
        "amount": ORDER_AMOUNT,
        "expires_in_seconds": 7 * 24 * 3600,
    }
    hold_id = require_completed(gateway.post_once(f"/v1/wallets/{buyer['id']}/holds", order, terms))["id"]

    hold = gateway.get_resource(f"{holds}/{hold_id}")
    is_restricted = hold.get("hash_lock") or hold.get("max_amount")
    if is_restricted or hold["to"] != market["address"] or int(hold["remaining"]) < ORDER_AMOUNT:
        raise GatewayError(f"hold={hold} does not cover {order}")
    books.run_statement("INSERT INTO orders VALUES (?, ?)", order, hold_id)
    return f"{holds}/{hold_id}"


def run_order(gateway, books, wallets, order):
    market = f"/v1/wallets/{wallets['market']['id']}"
    hold = check_out(gateway, books, wallets, order)
    print(f"{order}: reserved {ORDER_AMOUNT}", flush=True)

    shipment = {"amount": SHIPPED_AMOUNT, "memo": order, "is_final": True}
    capture = require_completed(gateway.post_once(f"{hold}/captures", f"{order}-capture", shipment))
    print(f"{order}: captured {SHIPPED_AMOUNT}, and freed the rest", flush=True)

    payments = [
        {"to": wallets[name]["address"], "amount": amount, "memo": order}
        for name, amount in SHARES.items()
    ]
    require_completed(gateway.post_once(f"{market}/splits", f"{order}-split", {"payments": payments}))
    print(f"{order}: split {sum(SHARES.values())} among {len(SHARES)} ledgers", flush=True)

    refunds = f"{market}/payers/{wallets['buyer']['address']}/payments/{capture['id']}/refunds"
    require_completed(gateway.post_once(refunds, f"{order}-return", {"amount": RETURNED_AMOUNT}))
    print(f"{order}: refunded {RETURNED_AMOUNT}", flush=True)


def reconcile_wallet(gateway, books, wallet):
    """Waits for the wallet's last event, and returns its balance if the books agree on it."""
    path = f"/v1/wallets/{wallet['id']}"
    deadline = time.monotonic() + EVENT_TIMEOUT_SECONDS
    while True:
        booked_balance, sequence = books.get_account(wallet["address"])
        if not gateway.get_resource(f"{path}/history?after={sequence}&limit=1")["entries"]:
            break
        if time.monotonic() > deadline:
            raise TimeoutError(f"no webhook after sequence={sequence} of wallet={wallet['id']}")
        time.sleep(0.1)
    balance = int(gateway.get_resource(path)["balance"])
    if booked_balance != balance:
        raise GatewayError(f"wallet={wallet['id']} has balance={balance}, booked {booked_balance}")
    return balance


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="of a gateway with the ledgers 0, 1 and 2 and a webhook_url")
    parser.add_argument("--orders", type=int, default=3)
    parser.add_argument("--database", default="marketplace.db")
    parser.add_argument("--print-buyer", action="store_true", help="print the address to fund, and exit")
    arguments = parser.parse_args()

    gateway = Gateway(arguments.directory)
    wallets = {name: gateway.open_wallet(ledger, name) for name, ledger in LEDGERS.items()}
    if arguments.print_buyer:
        print(wallets["buyer"]["address"])
        return
    books = Books(arguments.database)
    server = gateway.create_webhook_server(books.store_event)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for number in range(1, arguments.orders + 1):
        run_order(gateway, books, wallets, f"order-{number}")
    balances = {name: reconcile_wallet(gateway, books, wallet) for name, wallet in wallets.items()}
    event_count, delivery_count = books.run_statement("SELECT count(*), sum(delivery_count) FROM events")
    print(json.dumps({"balances": balances, "events": event_count, "deliveries": delivery_count}))


if __name__ == "__main__":
    main()
