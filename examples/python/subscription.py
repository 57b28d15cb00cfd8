"""A subscription: the service pulls within the customer's mandate, and is refused beyond it."""

import argparse

from gateway import Gateway, require_completed

MONTHLY_LIMIT = 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="of a gateway with the ledgers 0 and 1")
    parser.add_argument("--print-customer", action="store_true", help="print the address to fund, and exit")
    arguments = parser.parse_args()

    gateway = Gateway(arguments.directory)
    customer = gateway.open_wallet(0, "customer")
    service = gateway.open_wallet(1, "service")
    if arguments.print_customer:
        print(customer["address"])
        return

    # The customer's step. A customer with a wallet elsewhere sends the service the grant's id.
    grants = f"/v1/wallets/{customer['id']}/grants"
    terms = {
        "key": service["key"],
        "to": service["address"],
        "limit": MONTHLY_LIMIT,
        "period_seconds": 30 * 24 * 3600,
    }
    mandate_id = require_completed(gateway.post_once(grants, "mandate-1", terms))["id"]

    def pull_invoice(invoice, amount):
        path = f"/v1/wallets/{service['id']}/payers/{customer['address']}/grants/{mandate_id}/payments"
        outcome = gateway.post_once(path, invoice, {"amount": amount, "memo": invoice})
        print(f"{invoice} of {amount}: {outcome.get('reason', outcome['status'])}")

    pull_invoice("invoice-1", 900)
    pull_invoice("invoice-1", 900)  # A retry pays nothing.
    pull_invoice("invoice-2", 101)
    pull_invoice("invoice-3", 60)
    require_completed(gateway.post_once(f"{grants}/{mandate_id}/revoke", "cancellation-1"))
    pull_invoice("invoice-4", 1)
    print("The service has", gateway.get_resource(f"/v1/wallets/{service['id']}")["balance"])


if __name__ == "__main__":
    main()
