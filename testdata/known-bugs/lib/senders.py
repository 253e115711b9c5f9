"""A hospital's HL7 and FHIR senders, for one patient of h001."""
import socket
import time

from cell import PORT, Cell

BEGAN = time.gmtime()


def tell(cell: Cell, control: str, numbers: str, drug: str = "d0001", more: str = "") -> str:
    """Sends one order or cancellation, with ORC-2 and ORC-3, and returns its first MSA-1. An order does not wait for its dose."""
    date, acks = time.strftime("%Y%m%d%H%M%S+0000", BEGAN), "AL|AL" if control == "NW" else "|"
    message = (f"MSH|^~\\&|CPOE|h001|RX||{date}|{cell.token}|RDE^O11|m1|P|2.5.1|||{acks}\r"
               f"PID|1||p1\rPV1|1|I|c1\rORC|{control}|{numbers}||||||{date}\rRXE||{drug}||||||||1\r{more}")
    with cell.trust.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 91), 20), server_hostname="127.0.0.1") as link:
        link.sendall(b"\x0b" + message.encode() + b"\x1c\r")
        return link.recv(1 << 16).decode().partition("MSA|")[2][:2]


def post(cell: Cell, identifier: dict | list[dict], status: str = "active", **dispense: object) -> int:
    return cell.http("POST", "/fhir/h001/MedicationRequest", {
        "resourceType": "MedicationRequest", "status": status, "intent": "order",
        "identifier": identifier if isinstance(identifier, list) else [identifier],
        "authoredOn": time.strftime("%Y-%m-%dT%H:%M:%SZ", BEGAN),
        "subject": {"reference": "Patient/p1"}, "medicationCodeableConcept": {"coding": [{"code": "d0001"}]},
        "dispenseRequest": {"performer": {"reference": "Organization/c1"}, "quantity": {"value": 1}, **dispense},
    }, wait=2)[0]


def name_orders_by(cell: Cell, fields: str) -> None:
    cell.config.write_text(cell.config.read_text() + f'\n[[hl7_site]]\nfacility = "h001"\nfields = {{order_id = {fields}}}\n')


def end_of(cell: Cell, order_id: str) -> str:
    """Starts the formulary, which has kept the order waiting, and returns the order's final state."""
    cell.start("standin-formulary")
    for _ in range(200):
        state = cell.http("GET", f"/v1/hospitals/h001/orders/{order_id}")[1].get("state", "absent")
        if state != "pending":
            break
        time.sleep(0.1)
    return state
