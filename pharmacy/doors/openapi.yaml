openapi: 3.0.3
info:
  title: unidose
  version: "1"
  description: |
    Pharmacy ordering that never releases a dose twice. Any replica answers any request.
    Reads respect real time, or answer 503. Later versions may add fields and reasons.
    A query parameter that an operation lacks, or that is given twice, gets 400.
    Each operation names the role that its token needs. The FHIR door describes itself
    at /fhir/metadata.
security:
  - bearer: []

paths:
  /v1/hospitals/{hospital}/orders:
    get:
      operationId: listOrders
      summary: List a page of a hospital's orders, the latest admitted first
      description: |
        Role: reading. It has the orders in every state, until they are past retention. Each page respects
        real time. An order keeps its place whatever becomes of it, so none is on two pages.
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - {name: patient, in: query, description: Only this patient's., schema: {$ref: "#/components/schemas/ID"}}
        - {name: state, in: query, description: Only those in this state., schema: {type: string, enum: [pending, in_doubt, dispensed, rejected, failed, unexplained]}}
        - {name: limit, in: query, description: The most orders on the page., schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Orders"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - $ref: "#/components/parameters/OrderID"
    put:
      operationId: placeOrder
      summary: Place an order and wait for it
      description: |
        Role: ordering. Sending it again, with every field the same, to any replica and at
        any time, never releases a second dose.
      parameters:
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}
      responses:
        "200":
          description: The acknowledgment. The state is dispensed or rejected.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "202":
          description: >-
            Admitted on a majority, and pending or in_doubt. Send it again to keep waiting.
            If the record has deferred, this answer comes at once, and Retry-After says when to ask again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "422":
          description: The id is taken by a different order, or is new and ordered_at is too old or too far ahead. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "424":
          description: The order failed. No dose was or ever will be released for it.
          content:
            application/problem+json:
              schema: {allOf: [{$ref: "#/components/schemas/Problem"}, {type: object, required: [order]}]}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      operationId: getOrder
      summary: Read an order's record, in any state
      description: "Role: reading."
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "404":
          description: There is no such order, or it is past retention.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/cancellation:
    put:
      operationId: cancelOrder
      summary: Stop an order, even one that has yet to arrive
      description: |
        Role: ordering or pharmacist. An order that is stopped ends failed, with the reason cancelled.
        The record of one that has ended stays as it is. Sending this again is safe, and gives the answer
        as it then stands. While the order's cabinet call is out, it waits to hear how that ends.
        It covers the order's override too, and answers for both. It stops the waiting doses of a course with that id.
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
      responses:
        "200":
          description: No dose will be released under that id, and unless the answer has unknown, none was. Like a record, this speaks for the retention.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}
        "202":
          description: >-
            The cancellation is stored, but the cabinet call is out or in doubt, so the dose may have been released.
            No further attempt is made. Send it again to keep waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}
        "409":
          description: Too late. A dose was released, or an incident shows that one was.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: No order has that id, and a prescription that is not stopped does. Nothing changed. Stop that by its status.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/override:
    get:
      operationId: getOutlook
      summary: Read what the checks would find if a rejected order were overridden now
      description: "Role: pharmacist. It waits for the patient's earlier orders."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200":
          description: The outlook.
          content:
            application/json:
              schema:
                type: object
                required: [daily_total, max_daily, interacting, too_soon_after]
                properties:
                  daily_total: {type: integer, format: int64, description: What the dose would bring the patient's day to.}
                  max_daily: {type: integer, format: int64}
                  interacting: {type: array, items: {$ref: "#/components/schemas/Dose"}}
                  too_soon_after: {type: array, items: {$ref: "#/components/schemas/Time"}, description: The times of its prescription's doses that it is too near.}
                  barred: {type: string, description: "not_prescribed or course_complete, if the override would be rejected so."}
                  prescription_is: {type: string, description: As in a record's rejection.}
        "404":
          description: There is no such order.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The order was not rejected for dose_limit, interaction or too_soon.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    put:
      operationId: overrideOrder
      summary: Repeat a rejected order, without the check that rejected it
      description: |
        Role: pharmacist. The override is a new order, whose id is this one's and ~o. So an order has only one,
        however often and by whomever this is sent. The answer is what the override's own PUT would get.
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [why]
              additionalProperties: false
              properties:
                why: {type: string, minLength: 1, maxLength: 1000, description: At most 1000 bytes.}
                up_to:
                  type: object
                  description: The most that the pharmacist consents to. Beyond it the override is rejected.
                  additionalProperties: false
                  properties:
                    dose_limit: {type: integer, format: int64, description: The patient's daily total.}
                    interaction: {type: integer, format: int64, description: The number of recent doses that it interacts with.}
                    too_soon: {type: integer, format: int64, description: The number of doses that it is too near to.}
      responses:
        "200":
          description: The override is dispensed, or was rejected for another reason.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "202":
          description: Admitted on a majority, and pending or in_doubt. Send it again to keep waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "404":
          description: There is no such order.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The order was cancelled, or was not rejected for dose_limit, interaction or too_soon.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The order is past its end, or 24 hours old.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "424":
          description: The override failed. No dose was or ever will be released for it.
          content:
            application/problem+json:
              schema: {allOf: [{$ref: "#/components/schemas/Problem"}, {type: object, required: [order]}]}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/prescriptions/{prescription}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - $ref: "#/components/parameters/Prescription"
    put:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: prescribe
      summary: Set a prescription's terms
      description: |
        Role: ordering. The terms with the latest as_of hold, so this is safe to send again, and in any order.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Terms"}}}
      responses:
        "200": {$ref: "#/components/responses/Prescription"}
        "202": {$ref: "#/components/responses/Unsettled"}
        "422":
          description: It has another patient or drug, or other terms at that as_of, or as_of is over 5 minutes ahead. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: getPrescription
      summary: Read a prescription
      description: "Role: reading. It waits for the movements that doses still lacks, and then gets 503."
      responses:
        "200": {$ref: "#/components/responses/Prescription"}
        "404":
          description: There is no such prescription, or it is past retention.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/prescriptions/{prescription}/status:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - $ref: "#/components/parameters/Prescription"
    put:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: setPrescriptionStatus
      summary: Hold, resume or stop a prescription, even one that has yet to arrive
      description: |
        Role: ordering or pharmacist. The status with the latest as_of holds, and at the same as_of held beats active.
        A stop is final. A hold or a stop cancels the prescription's waiting orders.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StatusChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Prescription"}
        "202": {$ref: "#/components/responses/Unsettled"}
        "422":
          description: as_of is over 5 minutes ahead. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: getPrescriptionStatus
      summary: Read a prescription
      description: "Role: reading. It waits for the movements that doses still lacks, and then gets 503."
      responses:
        "200": {$ref: "#/components/responses/Prescription"}
        "404":
          description: There is no such prescription, or it is past retention.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/patients/{patient}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - {name: patient, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    get:
      operationId: getPatient
      summary: Read a patient's other ids and discharges
      description: |
        Role: reading.
      responses:
        "200":
          description: Any id has one.
          content: {application/json: {schema: {$ref: "#/components/schemas/Patient"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/patients/{patient}/same-as/{same_as}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - {name: patient, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
      - {name: same_as, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    put:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: linkPatients
      summary: Take two ids for one patient
      description: |
        Role: ordering or pharmacist. Links have no direction, and are transitive. One that a pharmacist has undone
        since its as_of stays so, and linked is then false.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Link"}}}
      responses:
        "200":
          description: It is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Linkage"}}}
        "202":
          description: It is stored, but a dose that was checked without it may yet leave. Send it again to keep waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Linkage"}}}
        "422":
          description: as_of is over 5 minutes ahead, or it would join over 32 ids. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    delete:
      parameters:
        - {name: as_of, in: query, required: true, description: When it was decided. Keep it for a resend., schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/Prefer"
      operationId: unlinkPatients
      summary: Undo the link between just these two ids
      description: |
        Role: pharmacist. The latest of a pair's links and unlinks holds, and in a tie the link, so this is safe to send
        again, and in any order. Each id keeps its own doses, and both keep their discharges.
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
      responses:
        "200":
          description: It is stored. If linked is still true, a later link or links by way of others join the two.
          content: {application/json: {schema: {$ref: "#/components/schemas/Linkage"}}}
        "202":
          description: It is stored, but a dose that was checked without it may yet leave. Send it again to keep waiting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Linkage"}}}
        "422":
          description: as_of is over 5 minutes ahead, the two ids are the same, or one has had 64 links. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      operationId: getLinkage
      summary: Read how two ids are linked
      description: |
        Role: reading.
      responses:
        "200":
          description: They are one patient.
          content: {application/json: {schema: {$ref: "#/components/schemas/Linkage"}}}
        "404":
          description: They are not linked.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/patients/{patient}/discharges/{visit}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - {name: patient, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
      - {name: visit, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    put:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: dischargePatient
      summary: End a visit
      description: |
        Role: ordering or pharmacist. It stops each prescription that has ever started before at, and cancels each waiting order
        that is dated before it, whenever those come. It also stops this visit's prescriptions that were written before at
        and start later. Nothing takes it back.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Discharge"}}}
      responses:
        "200":
          description: No dose leaves for those.
          content: {application/json: {schema: {$ref: "#/components/schemas/Discharged"}}}
        "202":
          description: It is stored, but one of their cabinet calls is out or in doubt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Discharged"}}}
        "422":
          description: at is over 5 minutes ahead. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      operationId: getDischarge
      summary: Read a discharge
      description: |
        Role: reading.
      responses:
        "200":
          description: It is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Discharged"}}}
        "404":
          description: There is no such discharge.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/movements/{movement}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
      - {name: movement, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    put:
      parameters: [{$ref: "#/components/parameters/Prefer"}]
      operationId: reportMovement
      summary: Record what a cabinet reports
      description: |
        Role: ordering. No rule rejects it, it never fails, and it never calls the cabinet. Sending it again is safe.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Movement"}}}
      responses:
        "200":
          description: It is recorded.
          content: {application/json: {schema: {$ref: "#/components/schemas/MovementRecord"}}}
        "202":
          description: It is stored, and waits for its calls or for the order that it names.
          content: {application/json: {schema: {$ref: "#/components/schemas/MovementRecord"}}}
        "422":
          description: The id is taken by a different movement, or at is over 5 minutes ahead. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    get:
      operationId: getMovement
      summary: Read a movement
      description: |
        Role: reading.
      responses:
        "200":
          description: Its record, in any state.
          content: {application/json: {schema: {$ref: "#/components/schemas/MovementRecord"}}}
        "404":
          description: There is no such movement, or it is past retention.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/ledger:
    parameters:
      - $ref: "#/components/parameters/Hospital"
    get:
      parameters:
        - {name: from, in: query, description: "The earliest admission.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: "The first admission that is left out.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: cabinet, in: query, schema: {$ref: "#/components/schemas/ID"}}
        - {name: drug, in: query, schema: {$ref: "#/components/schemas/ID"}}
        - {name: controlled, in: query, schema: {type: boolean, enum: [true]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: after, in: query, description: "The next of the page before.", schema: {type: string}}
      operationId: getLedger
      summary: Page through each bin's releases and movements
      description: |
        Role: reading. Lines go bin by bin, and within a bin in the serial order. Each page reads all the records of its time.
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ledger"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/stream:
    post:
      operationId: streamOrders
      summary: Place many orders, and hear of each as it ends
      description: |
        Role: ordering. Both bodies are lines of JSON, and each schema here is that of one line.
        Every line gets one answer, which is what the order's own PUT would get. Answers come as
        orders end, while the request may still be going on. Lines are not ordered among themselves.
        Send again any line that has no answer when the response ends.
      parameters:
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/OrderLine"}}}
      responses:
        "200":
          description: The stream is open. This says nothing of any order.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/AnswerLine"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "415":
          description: Content-Type is not application/x-ndjson.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/events:
    get:
      operationId: listEvents
      summary: Read a hospital's next events, oldest first
      description: |
        Role: reading. An order has one event, and so has an incident. None is skipped. A move or a restore
        may repeat one, under the same id. Any replica continues a cursor, across a move too.
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - {name: after, in: query, description: "The next of the page before. Without it, the page begins with the oldest event that is kept.", schema: {type: string}}
        - {name: limit, in: query, description: The most events on the page., schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: Prefer, in: header, description: "wait=SECONDS, up to 120, for an event if there is none yet. The default is 0.", schema: {type: string, example: wait=30}}
      responses:
        "200":
          description: One page. It is empty only if the reader has caught up.
          content: {application/json: {schema: {$ref: "#/components/schemas/Events"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410":
          description: The cursor is from before a restore, or is past the retention. Begin again with none.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/patients/{patient}/doses:
    get:
      operationId: getDoses
      summary: Read a patient's doses of the last 24 hours
      description: "Role: reading. It waits for the patient's earlier orders."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - {name: patient, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200":
          description: The doses released by orders up to that position.
          content: {application/json: {schema: {$ref: "#/components/schemas/Doses"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/resolutions:
    post:
      operationId: resolve
      summary: Settle a call in doubt
      description: "Role: pharmacist. The order's record keeps who did it and why."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It has reply or void, and not both.
              required: [call, why]
              additionalProperties: false
              properties:
                call: {type: string}
                reply: {type: object, description: 'The reply that the call got. Begin its ref with "manual:" unless it is copied from the system''s log.'}
                logged:
                  type: boolean
                  description: >-
                    The reply is copied from the system's log, so a further reply that is unlike it counts as a second dose.
                    Without this it is taken for a person's word, whatever its ref. It is refused beside void.
                void: {type: boolean, description: The call never happened and never will.}
                instance: {type: string, description: "The instance that was checked. Unless it is the doubt's, the answer is 422."}
                redeliveries: {type: integer, format: int64, minimum: 0, description: "With void, the doubt's, as it was listed before the system was checked. If there have been more, the answer is 422."}
                why: {type: string, maxLength: 1000}
      responses:
        "204": {description: It is in the log.}
        "409":
          description: That call is not in doubt.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The call has had a reply that says otherwise, or more redeliveries, or went to another instance. The list of doubts shows each. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/doubts:
    get:
      operationId: listOrderDoubts
      summary: List one order's calls in doubt
      description: "Role: pharmacist. Each says what would follow if it were resolved as void."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
      responses:
        "200":
          description: The list, which is empty for an unknown order too.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Doubt"}}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/incidents:
    get:
      operationId: listOrderIncidents
      summary: List one order's incidents, open and closed, oldest first
      description: "Role: reading. A final record never changes, so only these show that a dose left after all, or never did. If there are any, the answer to the order's GET, or to a resend of it once it has ended, counts them in the header Unidose-Incidents."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
      responses:
        "200":
          description: The list, which is empty for an unknown order too.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Incident"}}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/doubts:
    get:
      operationId: listDoubts
      summary: List this cell's calls in doubt at the token's hospitals, oldest first
      description: "Role: pharmacist."
      parameters:
        - {name: system, in: query, description: "A system, or SYSTEM/INSTANCE.", schema: {type: string}}
      responses:
        "200":
          description: The calls. Here and at the routes of incidents, the header Unidose-Cells lists the cells that there are to ask, with commas between their names, and Unidose-Cell names this one.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Doubt"}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/incidents:
    get:
      operationId: listIncidents
      summary: List this cell's open incidents at the token's hospitals, oldest first
      description: "Role: pharmacist. An incident is proof that an outside system did other than a record says."
      parameters:
        - {name: closed, in: query, description: List the closed ones too., schema: {type: boolean}}
      responses:
        "200":
          description: The incidents.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Incident"}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/incidents/closures:
    post:
      operationId: closeIncidents
      summary: Close this cell's incidents of one call
      description: "Role: pharmacist, at the call's hospital. It is safe to repeat with the same token and the same why."
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [call, why]
              additionalProperties: false
              properties:
                call: {type: string}
                why: {type: string, maxLength: 1000}
      responses:
        "204": {description: They are closed.}
        "409":
          description: That call has no incident in this cell. Or, with the cause already_closed, a different closure came first, and the detail says whose. Nothing changed.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/orders/{order_id}/evidence:
    post:
      operationId: submitEvidence
      summary: Show the cell what an action log says of one call
      description: "Role: pharmacist. If the cell believed otherwise, it raises an incident. It is safe to repeat."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/OrderID"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [call]
              additionalProperties: false
              properties:
                call: {type: string}
                replies: {type: array, maxItems: 16, items: {type: object}, description: One for each time that the call was performed.}
                void: {type: boolean, description: The log has a line that calls it void.}
                request: {type: object, description: "The request of the first performance, from which an order that no record explains is rebuilt."}
                at_us: {type: integer, format: int64, description: "When that was, in Unix microseconds."}
                instance: {type: string, description: The instance whose log it is.}
                last_at_us: {type: integer, format: int64, description: "When the last performance was, if there were several. A repeated dose counts from then."}
      responses:
        "204": {description: It has been weighed.}
        "409":
          description: Too many incidents are open.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/NotJSON"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/attempts:
    get:
      operationId: listAttempts
      summary: Read the next attempts that this cell has made at one system's calls, to hold against its action log
      description: "Role: pharmacist. It goes by slots, as an export does. The page after slot 0 also covers the orders in flight. Read the pages of deferred orders next, and then the slots up to the last of the last of those."
      parameters:
        - {name: system, in: query, required: true, description: "A system. SYSTEM/INSTANCE lists the same attempts, with the ended_epoch of that instance.", schema: {type: string}}
        - {name: narrow, in: query, description: "Hospitals, with spaces between them, or none. The page may then leave out all others but those that have ever had the instance.", schema: {type: string}}
        - {name: parked, in: query, description: "An earlier page's parked, to read the next deferred orders in place of slots.", schema: {type: string}}
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Attempts"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/export:
    get:
      operationId: export
      summary: Read the next finished orders of the token's hospitals in this cell
      description: "Role: reading. A page may be empty and yet not be the last. With Prefer, an export that has caught up waits for the next order to end."
      parameters:
        - {name: Prefer, in: header, description: "wait=SECONDS, up to 120. The default is 0.", schema: {type: string, example: wait=30}}
        - $ref: "#/components/parameters/After"
        - {name: copies, in: query, description: "Add the orders that came with a move, which a restored cell may have forgotten.", schema: {type: boolean}}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/hospitals/{hospital}/memory:
    get:
      operationId: getMemory
      summary: Learn how far back no order has been forgotten
      description: "Role: reading. An order that was first sent after that time, and has no record, was never admitted. An earlier one may have expired, or been lost in a restore."
      parameters:
        - $ref: "#/components/parameters/Hospital"
      responses:
        "200":
          description: The time.
          content: {application/json: {schema: {$ref: "#/components/schemas/Memory"}}}
        "307": {$ref: "#/components/responses/Elsewhere"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/placement:
    get:
      operationId: getPlacement
      summary: Learn which cell has which of the token's hospitals
      description: Any token. It may be out of date, which costs a redirect.
      responses:
        "200":
          description: The map.
          content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Read this replica's own view
      description: Any token. A spare asks for none.
      responses:
        "200":
          description: The view.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Read how many of each hospital's orders this replica has just answered, for `unidose balance`
      description: "Role: admin, of every hospital. Resends count. Over a few hundred a second, the counts are estimates."
      responses:
        "200":
          description: The counts.
          content:
            application/json:
              schema:
                type: object
                required: [seconds, taken, refused]
                properties:
                  seconds: {type: integer, format: int64, description: How long they are for.}
                  taken: {type: object, additionalProperties: {type: integer, format: int64}, description: "The answers that were no 429, by hospital."}
                  refused: {$ref: "#/components/schemas/Refused"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}

  /v1/acts:
    get:
      operationId: listActs
      summary: List a page of the commands that people have given to this cell, oldest first
      description: "Role: admin, of every hospital. A cell keeps every act for good. Ask again until a page is empty."
      parameters:
        - {name: after, in: query, description: How many acts the earlier pages held., schema: {type: integer, format: int64, minimum: 0, default: 0}}
      responses:
        "200":
          description: The protobuf JSON of each Act, of internal/core/wire.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Message"}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}
    post:
      operationId: act
      summary: Give this cell a command, which it records with who gave it and why
      description: "Role: admin, of every hospital. Sending it again with the same id changes nothing more."
      requestBody:
        required: true
        description: The protobuf JSON of an Act, of internal/core/wire.
        content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
      responses:
        "204": {description: The act has taken effect.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409":
          description: The cell declined the act, and the detail says why.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/replay:
    post:
      operationId: replay
      summary: Take one step of showing a fenced cell the action logs, as unfence does
      description: "Role: admin, of every hospital. It is safe to repeat."
      requestBody:
        required: true
        description: The protobuf JSON of a ReplayStep, of internal/core/wire.
        content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
      responses:
        "204": {description: The step has taken effect.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409":
          description: The cell declined the step, and the detail says why.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/backup:
    post:
      operationId: backup
      summary: Read what a backup lacks of this cell, as the command backup does
      description: "Role: admin, of every hospital. It changes nothing, and is a read in the trail."
      requestBody:
        required: true
        description: A Request of internal/node/dump. An empty object asks for everything.
        content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
      responses:
        "200":
          description: A stream of internal/node/dump, which is not encrypted beyond TLS.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/settings:
    get:
      operationId: getSettings
      summary: Read the settings that this cell goes by
      description: "Role: admin, of every hospital."
      responses:
        "200":
          description: The protobuf JSON of the Settings, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/instances:
    get:
      operationId: listInstances
      summary: List the instances of the outside systems that this cell calls, and whom each serves
      description: "Role: admin, of every hospital."
      responses:
        "200":
          description: The protobuf JSON of the Instances, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/refusals:
    get:
      operationId: listRefusals
      summary: List the orders and cancellations that this replica's doors have refused, the latest first
      description: "Role: pharmacist. It has the last 20 of each of the token's hospitals since the replica started, and needs no majority."
      responses:
        "200":
          description: The refusals.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [at, reason, detail, door, address, replica]
                  properties:
                    at: {$ref: "#/components/schemas/Time"}
                    hospital: {$ref: "#/components/schemas/ID"}
                    order_id: {$ref: "#/components/schemas/OrderID"}
                    reason: {type: string}
                    detail: {type: string, description: What its sender was told.}
                    by: {type: string}
                    door: {type: string}
                    address: {type: string}
                    replica: {type: string}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/keys:
    get:
      operationId: listKeys
      summary: List the key that this replica holds, and those that its shims hold, for `unidose revoke` and `unidose authority`
      description: "Role: admin, of every hospital. It is this replica's own view, and needs no majority."
      responses:
        "200":
          description: The protobuf JSON of a Holdings, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List every token that this cell has known, with its digest
      description: "Role: admin, of every hospital. The act `mergeTokens` issues and revokes them."
      responses:
        "200":
          description: The protobuf JSON of the Tokens, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/trail:
    get:
      operationId: getTrail
      summary: Read who placed, read or changed a patient's orders in this cell, and who was refused
      description: |
        Role: admin, of the hospital. Each cell keeps what happened in it, so ask every cell.
        With no patient, it gives the hospital's reads, changes and refusals. With no hospital
        it gives the cell's, and needs the admin of every hospital. The request is itself in the trail.
      parameters:
        - {name: hospital, in: query, schema: {type: string}}
        - {name: patient, in: query, schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: integer, format: int64}}
        - {name: copies, in: query, description: "Also say who placed the orders that came with a move. Their own cell says the same, unless it was restored.", schema: {type: boolean}}
        - name: ids
          in: query
          description: >-
            Orders' ids, joined by commas. Gives only what named one of them and no patient, such as a cancellation that came before its order.
            A cell can't tell whose that is if it lacks the order, so ask it for the patient's orders that only other cells have.
          schema: {type: string}
      responses:
        "200":
          description: One page. Its entries are not sorted.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  next: {type: integer, format: int64, description: Absent on the last page.}
                  entries:
                    type: array
                    items:
                      type: object
                      required: [at, by, action, cell]
                      properties:
                        at: {type: string, format: date-time}
                        by: {type: string, description: "The token's name, or empty if nobody knows the token."}
                        action: {type: string, enum: [placed, read, changed, refused]}
                        what: {type: string, description: "What was read or changed, or the request that was refused."}
                        hospital: {type: string}
                        patient: {type: string}
                        order_id: {type: string}
                        door: {type: string, enum: [json, fhir, hl7, console]}
                        address: {type: string, description: The client's address and port.}
                        cell: {type: string}
                        why: {type: string, description: The reason that was given for a cancellation or an override.}
                        status: {type: integer, enum: [401, 403, 422], description: 422 stands for any refusal of an order itself.}
                        count: {type: integer, format: int64, description: "The entry stands for this many refusals, whose details were not kept."}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/vouch:
    post:
      operationId: vouch
      summary: Attest that this replica's disk is current
      description: "Role: admin, of every hospital. The cell records it as an act, once it has a majority."
      parameters:
        - {name: old_machine_is_off, in: query, description: "Attest too that the machine which last used the disk has been off since then.", schema: {type: boolean}}
      responses:
        "204": {description: The replica has been told. It is trusted as soon as it hears two peers that know of no revocation of the token.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409":
          description: The disk was set aside, or is blank or rolled back, and the replica has not caught up yet. Or it was last used on another machine.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Again"}

  /v1/moves:
    get:
      operationId: getTenancies
      summary: Read what this cell knows of every hospital that has moved, before a fence is lifted
      description: "Role: admin, of every hospital. It works while the cell is halted."
      responses:
        "200":
          description: The protobuf JSON of a Tenancies, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/moves/{hospital}:
    parameters:
      - $ref: "#/components/parameters/Hospital"
    get:
      operationId: getStanding
      summary: Read this cell's account of a hospital, for `unidose move`
      description: "Role: admin, of every hospital."
      responses:
        "200":
          description: The protobuf JSON of a Standing, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

    put:
      operationId: putStep
      summary: Take one step of a hospital's move, for `unidose move`
      description: "Role: admin, of every hospital. Each step is safe to repeat, and one that changes the stage is recorded as an act. A page or a home must be just as a replica gave it out, with its `seal`, and `to` must name a cell with the same outside systems for that hospital. Otherwise it gets 400. A hand-over gets 409 unless the destination has the last page."
      requestBody:
        description: The protobuf JSON of a MoveStep, of internal/core/wire.
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
      responses:
        "204": {description: It is in the log.}
        "400": {$ref: "#/components/responses/Bad"}
        "409": {$ref: "#/components/responses/OutOfStep"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

  /v1/moves/{hospital}/records:
    get:
      operationId: getPage
      summary: Read the next records of a hospital that is moving away, for `unidose move`
      description: "Role: admin, of every hospital."
      parameters:
        - $ref: "#/components/parameters/Hospital"
        - $ref: "#/components/parameters/After"
        - {name: swept_after, in: query, schema: {type: string}, description: The last key of stored state that earlier pages have covered.}
        - {name: parked_after, in: query, schema: {type: integer, format: int64}, description: How far earlier pages have come in the hospital's queue of deferred orders.}
        - {name: event_log, in: query, schema: {type: string, pattern: "^[0-9]{1,20}$"}, description: The name of the log that earlier pages' events came from.}
        - {name: events_after, in: query, schema: {type: integer, format: int64}, description: How far they have come in that.}
      responses:
        "200":
          description: The protobuf JSON of a Page, of internal/core/wire.
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "409": {$ref: "#/components/responses/OutOfStep"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Again"}
        "503": {$ref: "#/components/responses/Again"}

components:
  securitySchemes:
    bearer:
      type: http
      scheme: bearer
      description: A token from `unidose token issue`, or a JWT from a configured issuer.

  parameters:
    Hospital: {name: hospital, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    OrderID: {name: order_id, in: path, required: true, schema: {$ref: "#/components/schemas/OrderID"}}
    Prescription: {name: prescription, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    After: {name: after, in: query, description: The slot to go on after., schema: {type: integer, format: int64, minimum: 0, default: 0}}
    Prefer:
      name: Prefer
      in: header
      description: wait=SECONDS, up to 120. The default is 10.
      schema: {type: string, example: wait=30}

  responses:
    Elsewhere:
      description: The hospital belongs to another cell. Send the same request, and token, there.
      headers: {Location: {required: true, schema: {type: string}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Bad:
      description: The request is malformed. Nothing changed.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unauthorized:
      description: The token is missing, unknown, revoked or expired.
      headers: {WWW-Authenticate: {required: true, schema: {type: string}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Forbidden:
      description: The token lacks the role or the hospital.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Prescription:
      description: The prescription. If it is held or stopped, and not unsettled, no dose leaves under it.
      content: {application/json: {schema: {$ref: "#/components/schemas/Prescription"}}}
    Unsettled:
      description: It is stored. But one dose may yet leave though it is held or stopped, or doses still lacks a movement. Send it again to keep waiting.
      content: {application/json: {schema: {$ref: "#/components/schemas/Prescription"}}}
    OutOfStep:
      description: The move is not at the stage for that.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    TooLarge:
      description: The body is over 64 KiB.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotJSON:
      description: Content-Type is not application/json.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Again:
      description: Overloaded, or no majority. The request may or may not take effect, so send it again.
      headers:
        Retry-After: {required: true, schema: {type: integer, format: int64}}
        Location: {description: "For a hospital between two cells, the other place to ask.", schema: {type: string}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    ID: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$", description: Not dots alone.}
    OrderID: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}(~m|(~o)*)$", description: "An override's ends in ~o, and a movement's in ~m. No order can be placed under such an id."}
    Why:
      type: object
      required: [why]
      additionalProperties: false
      properties:
        why: {type: string, minLength: 1, maxLength: 1000, description: At most 1000 bytes.}
    Quantity: {type: integer, minimum: 1, maximum: 1000}
    Time: {type: string, format: date-time, description: "Strictly RFC 3339. A t or a z is shown in upper case."}
    System: {type: string, enum: [formulary, cabinet, billing, register]}
    Reply: {type: object, description: As the outside system gave it.}
    Message: {type: object, description: "A message between unidose's own parts, which may change with the version."}
    Order:
      type: object
      description: Any other member is refused, and so is one that is given twice or is null.
      required: [patient, cabinet, drug, quantity, ordered_at]
      additionalProperties: false
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        prescription: {$ref: "#/components/schemas/ID"}
        by: {$ref: "#/components/schemas/By"}
    By: {type: string, minLength: 1, maxLength: 64, description: Who took the dose. At most 64 bytes of printable text.}
    Terms:
      type: object
      description: quantity is the most for one dose. end is from start to 366 days after it.
      required: [patient, drug, quantity, start, end, as_of]
      additionalProperties: false
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        prescription: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        as_of: {$ref: "#/components/schemas/Time"}
        every_s: {type: integer, minimum: 1, maximum: 31622400, description: "Doses must be this many seconds apart, less early_s."}
        early_s: {type: integer, minimum: 0, maximum: 7200, description: "Less than every_s. The daily limit looks back 24 hours less this."}
        max_doses: {type: integer, format: int64, minimum: 1}
        visit: {$ref: "#/components/schemas/ID"}
    StatusChange:
      type: object
      required: [status, as_of, why]
      additionalProperties: false
      properties:
        status: {type: string, enum: [active, held, stopped]}
        as_of: {$ref: "#/components/schemas/Time"}
        why: {type: string, minLength: 1, maxLength: 1000, description: At most 1000 bytes.}
    Prescription:
      type: object
      description: It has the members of Terms once some have come.
      required: [hospital, prescription, status, doses, revision, position]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        prescription: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        as_of: {$ref: "#/components/schemas/Time"}
        every_s: {type: integer, format: int64}
        early_s: {type: integer, format: int64}
        max_doses: {type: integer, format: int64}
        visit: {$ref: "#/components/schemas/ID"}
        status: {type: string, enum: [active, held, stopped]}
        status_as_of: {$ref: "#/components/schemas/Time"}
        why: {type: string, description: That of the status which holds.}
        held_since_restore: {type: string, format: date-time, description: Only a restore holds it. Terms or a status as of this time or later end that.}
        discharged: {type: boolean, description: Its patient's discharge has stopped it.}
        doses: {type: integer, format: int64, description: How many have been released under it.}
        unsettled: {type: boolean, description: "One dose may yet leave though it is held or stopped, or doses still lacks a movement. A PUT then gets 202."}
        revision: {type: integer, format: int64, description: Counts its changes.}
        position: {type: integer, format: int64, description: In the serial order its last change comes after the order with these moves and this position.}
        moves: {type: integer, format: int64}
    Link:
      type: object
      required: [as_of, why]
      additionalProperties: false
      properties:
        as_of: {$ref: "#/components/schemas/Time"}
        why: {type: string, minLength: 1, maxLength: 1000}
    Linkage:
      type: object
      description: as_of, why and by are those of the link between just these two, or of its undoing.
      required: [hospital, patient, same_as, linked, ids]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        same_as: {$ref: "#/components/schemas/ID"}
        as_of: {$ref: "#/components/schemas/Time"}
        why: {type: string}
        by: {type: string}
        linked: {type: boolean, description: "They are one patient, perhaps by way of others."}
        ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        unsettled: {type: boolean, description: "A dose may yet leave. A PUT then gets 202."}
        moves: {type: integer, format: int64}
        position: {type: integer, format: int64, description: "The link or its undoing came after the order with these moves and this position."}
    Discharge:
      type: object
      required: [at]
      additionalProperties: false
      properties:
        at: {$ref: "#/components/schemas/Time"}
        died: {type: boolean, description: "It stops every prescription that was written before at, whatever its visit and its start."}
        outpatient: {type: boolean, description: "The visit was no inpatient stay. Unless the patient died, prescriptions that name another visit are spared, with their waiting orders."}
    Discharged:
      type: object
      required: [hospital, patient, visit, at]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        visit: {$ref: "#/components/schemas/ID"}
        at: {$ref: "#/components/schemas/Time"}
        died: {type: boolean}
        outpatient: {type: boolean}
        by: {type: string}
        unsettled: {type: boolean, description: "A dose may yet leave. A PUT then gets 202."}
    Patient:
      type: object
      required: [hospital, patient, ids, links, discharges]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        patient: {$ref: "#/components/schemas/ID"}
        ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        links: {type: array, items: {$ref: "#/components/schemas/Linkage"}}
        discharges: {type: array, items: {$ref: "#/components/schemas/Discharged"}}
        discharged_at: {type: string, format: date-time, description: "The latest discharge of any id that it is, or has been, linked with."}
        unsettled: {type: boolean, description: "A dose may yet leave. A PUT then gets 202."}
    MovementKind: {type: string, enum: [taken, returned, wasted]}
    Effect: {type: string, enum: [new_dose, same_dose, came_off, none], description: What a movement has done to the patient's doses.}
    Movement:
      type: object
      required: [kind, patient, cabinet, drug, quantity, at, by]
      additionalProperties: false
      properties:
        kind: {$ref: "#/components/schemas/MovementKind"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        at: {$ref: "#/components/schemas/Time"}
        by: {$ref: "#/components/schemas/By"}
        witness: {$ref: "#/components/schemas/By"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        prescription: {$ref: "#/components/schemas/ID"}
    MovementRecord:
      type: object
      required: [hospital, movement, kind, patient, cabinet, drug, quantity, at, by, state, cell, position, admitted_at, replies]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        movement: {$ref: "#/components/schemas/ID"}
        kind: {$ref: "#/components/schemas/MovementKind"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        at: {$ref: "#/components/schemas/Time"}
        by: {$ref: "#/components/schemas/By"}
        witness: {$ref: "#/components/schemas/By"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        prescription: {$ref: "#/components/schemas/ID"}
        state: {type: string, enum: [pending, in_doubt, recorded]}
        effect: {$ref: "#/components/schemas/Effect"}
        counted_under: {type: string, description: "The prescription of the dose that it is, or has come off."}
        dose: {type: string, description: "The dose that it has come off, if it named only that one's prescription."}
        cell: {type: string}
        position: {type: integer, format: int64}
        moves: {type: integer, format: int64}
        admitted_at: {$ref: "#/components/schemas/Time"}
        placed_by: {type: string}
        raised: {type: array, items: {type: string}, description: The kind of each incident that it has raised.}
        replies: {type: object, additionalProperties: {$ref: "#/components/schemas/Reply"}}
    MovementParts:
      type: object
      description: Only what is of a movement has these. Its ordered_at is then when that happened.
      required: [kind]
      properties:
        kind: {$ref: "#/components/schemas/MovementKind"}
        witness: {$ref: "#/components/schemas/By"}
        order_id: {$ref: "#/components/schemas/OrderID"}
    Ledger:
      type: object
      required: [lines]
      properties:
        lines: {type: array, items: {$ref: "#/components/schemas/LedgerLine"}}
        next: {type: string, description: The last page has none.}
    LedgerLine:
      type: object
      required: [cabinet, drug, kind, order_id, patient, quantity, at, admitted_at, position, controlled]
      properties:
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        kind: {type: string, enum: [released, taken, returned, wasted]}
        order_id: {$ref: "#/components/schemas/OrderID"}
        of: {$ref: "#/components/schemas/OrderID"}
        effect: {$ref: "#/components/schemas/Effect"}
        patient: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        at: {$ref: "#/components/schemas/Time"}
        admitted_at: {$ref: "#/components/schemas/Time"}
        by: {$ref: "#/components/schemas/By"}
        witness: {$ref: "#/components/schemas/By"}
        prescription: {$ref: "#/components/schemas/ID"}
        moves: {type: integer, format: int64}
        position: {type: integer, format: int64}
        controlled: {type: boolean, description: "It is true also of a movement that the formulary has not been heard on."}
        entry: {type: integer, format: int64, description: "The register's."}
        remaining: {type: integer, format: int64, description: "The cabinet's word after a release."}
        skip: {type: integer, format: int64, description: "How much less that is than the lines since the bin's last release explain. After a refill it is negative."}
    OrderLine:
      type: object
      required: [hospital, order_id, body]
      additionalProperties: false
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/ID"}
        body: {$ref: "#/components/schemas/Order"}
    AnswerLine:
      type: object
      required: [line, status, body]
      properties:
        line: {type: integer, format: int64, minimum: 1, description: The number of the request's line that this answers.}
        status: {type: integer, format: int32, description: The status that the order's own PUT would get.}
        retry_after: {type: integer, format: int64, description: Its header Retry-After.}
        location: {type: string, description: Its header Location.}
        incidents: {type: integer, format: int64, description: Its header Unidose-Incidents.}
        overridden_by: {type: string, description: "Its header Unidose-Overridden-By: the id of a rejected order's last override, whose dose may have left."}
        body: {anyOf: [{$ref: "#/components/schemas/Record"}, {$ref: "#/components/schemas/Problem"}]}
    Record:
      type: object
      description: Once final it never changes, and is kept for 7 days by default.
      required: [hospital, order_id, patient, cabinet, drug, quantity, ordered_at, admitted_at, cell, admission, state, replies]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        prescription: {$ref: "#/components/schemas/ID"}
        movement: {$ref: "#/components/schemas/MovementParts"}
        effect: {$ref: "#/components/schemas/Effect"}
        amount_cents: {type: integer, format: int64, description: What a return has credited. It is negative.}
        counted_under: {$ref: "#/components/schemas/ID"}
        dose: {$ref: "#/components/schemas/OrderID"}
        by: {$ref: "#/components/schemas/By"}
        namespace: {type: string, description: "Who assigned order_id, if an HL7 or FHIR message said so."}
        admitted_at: {type: string, format: date-time, description: "The cell's time when it admitted the order. Its dose counts toward the patient's limits for 24 hours from then."}
        cell: {type: string}
        admission: {type: integer, format: int64, description: Its number among the orders that the cell has admitted.}
        position: {type: integer, format: int64, description: "Its place in the serial order of the cell. It is absent while the order awaits the formulary, is there once the order calls the cabinet or ends, and never changes."}
        moves: {type: integer, format: int64, description: "Rises with each move of its hospital between cells, jumps after a restore, and is absent if 0. A hospital's serial order is by this, and then by position."}
        state: {type: string, enum: [pending, in_doubt, recorded, dispensed, rejected, failed, unexplained]}
        reason:
          type: string
          description: |
            If rejected: not_on_formulary, not_prescribed, course_complete, too_soon, interaction, dose_limit, out_of_stock, or unknown (a restore rebuilt it from its override).
            If failed: SYSTEM_unavailable, blocked, deadline, cancelled, fault, or fenced (it was in flight on disks that were restored, and had released nothing).
        fault: {type: string, description: "What went wrong in the rules, as when a new build can't read a stored value."}
        placed_by: {type: string, description: "The name of the token that first sent the order, or ISSUER:SUBJECT for a JWT."}
        deferred: {type: string, description: "It says \"released, not yet billed\" while a pending order waits on disk for billing to return."}
        daily_total: {type: integer, format: int64, description: The quantity and the patient's recent doses of this drug.}
        replies:
          type: object
          properties:
            formulary: {$ref: "#/components/schemas/Reply"}
            cabinet: {$ref: "#/components/schemas/Reply"}
            billing: {$ref: "#/components/schemas/Reply"}
            register: {$ref: "#/components/schemas/Reply"}
        resolutions:
          type: array
          items:
            type: object
            required: [call, performed, by, why, at]
            properties:
              call: {type: string}
              performed: {type: boolean}
              by: {type: string}
              why: {type: string}
              at: {$ref: "#/components/schemas/Time"}
        cancellation: {$ref: "#/components/schemas/Signature"}
        rejection:
          type: object
          description: With the reason dose_limit it has the first two members, and with interaction the next two.
          properties:
            total: {type: integer, format: int64, description: What the order would have brought the patient's day to.}
            max_daily: {type: integer, format: int64}
            order_id: {$ref: "#/components/schemas/OrderID"}
            drug: {type: string, description: "That of the latest dose that it interacts with, which order_id released."}
            prescription_is: {type: string, description: "With not_prescribed: unknown, for another patient, for another drug, held, stopped, for a smaller quantity, not started or ended."}
            max_doses: {type: integer, format: int64, description: With course_complete.}
            not_before: {type: string, format: date-time, description: "With too_soon: when the next dose is due."}
        overrides: {$ref: "#/components/schemas/OrderID"}
        override:
          type: object
          description: Who overrode that order, when and why, unless a restore has lost that.
          required: [waives]
          properties:
            by: {type: string}
            why: {type: string}
            at: {$ref: "#/components/schemas/Time"}
            waives: {type: array, items: {type: string}, description: The reasons for which it is not rejected.}
        slot: {type: integer, format: int64, description: Only in an export.}
    Cancellation:
      type: object
      description: Who first cancelled the id, when and why.
      required: [hospital, order_id, state, by, why, at]
      properties:
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        state: {type: string, enum: [cancelled, pending], description: It is pending in a 202.}
        unknown: {type: boolean, description: No order has the id now. One whose record has expired may have released a dose.}
        detail: {type: string, description: The same in words.}
        by: {type: string}
        why: {type: string}
        at: {$ref: "#/components/schemas/Time"}
    Doses:
      type: object
      required: [cell, position, doses]
      properties:
        cell: {type: string}
        position: {type: integer, format: int64}
        moves: {type: integer, format: int64, description: As in a record.}
        doses: {type: array, items: {$ref: "#/components/schemas/Dose"}}
    Dose:
      type: object
      required: [order_id, drug, quantity, ordered_at, admitted_at]
      properties:
        order_id: {$ref: "#/components/schemas/OrderID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        admitted_at: {$ref: "#/components/schemas/Time"}
    Doubt:
      type: object
      required: [call, system, hospital, order_id, patient, cabinet, drug, quantity, ordered_at, cell, position, behind]
      properties:
        call: {type: string}
        system: {$ref: "#/components/schemas/System"}
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        prescription: {$ref: "#/components/schemas/ID"}
        movement: {$ref: "#/components/schemas/MovementParts"}
        by: {$ref: "#/components/schemas/By"}
        cell: {type: string}
        position: {type: integer, format: int64, description: Its place in the serial order of the cell.}
        lane: {type: string, description: "The calls to this system with the same lane and hospital keep their order. It is left out for a call that may pass any other."}
        behind: {type: array, items: {type: string}, description: The first few orders that wait for it.}
        reply:
          type: object
          description: What the system said, perhaps without its long members. It proves that the call was performed, and a resolution must agree with it.
        needs_nobody: {type: boolean, description: "The call changes nothing, and its order fails if no reply comes."}
        address_changed: {type: boolean, description: "The call went to another address than its system has now, and settle can't clear it."}
        if_void:
          type: string
          enum: [sent_again, fails, earlier_stands]
          description: >-
            What follows if the call is now resolved as void. With fails, nothing is sent, the order fails, and the dose must be ordered anew.
            With earlier_stands, nothing is sent, because an incident proves that an earlier attempt was performed.
        resend_until: {type: string, format: date-time, description: "When sent_again turns into fails. It is left out if the order can no longer fail."}
        redeliveries: {type: integer, format: int64, description: "How often the call has been sent again under its idempotency key. It is left out if never."}
        instance: {type: string, description: "The instance that the call went to. It is left out for the unnamed one."}
        listed_us: {type: integer, format: int64, description: "When this list was made, in Unix microseconds."}
    Incident:
      type: object
      description: The order's own fields are left out if it was forgotten, and the call does not give them.
      required: [id, kind, call, system, hospital, order_id, cell, at, extra_dose, taken]
      properties:
        id: {type: string}
        kind: {type: string, enum: [voided_but_performed, performed_but_void, different_reply, different_request, performed_twice, unexplained, rules_fault,
          unknown_dose, other_dose, more_than_left, unwitnessed_waste, unknown_price, calls_not_made, billing_not_told, register_not_told]}
        raised: {type: boolean, description: A movement raised it. No call went wrong.}
        call: {type: string}
        instance: {type: string, description: "The one of its system that the call went to, unless that has no name."}
        system: {$ref: "#/components/schemas/System"}
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        prescription: {$ref: "#/components/schemas/ID"}
        movement: {$ref: "#/components/schemas/MovementParts"}
        by: {$ref: "#/components/schemas/By"}
        cell: {type: string}
        at: {$ref: "#/components/schemas/Time"}
        believed: {description: The reply that the order went by. It is left out if the call was taken to be void.}
        truth: {description: The reply that the system gave. It is left out if the call was void.}
        sent: {description: "The request as the order shows it, if the kind is different_request."}
        logged: {description: "The request as the action log shows it, if the kind is different_request."}
        fault: {type: string, description: "What went wrong in the rules, if the kind is rules_fault."}
        extra_dose: {type: boolean, description: A dose was released that the record does not show. It counts toward the patient's limit.}
        taken: {type: boolean, description: "The proof came in time, and the order went by the true reply."}
        resolved: {$ref: "#/components/schemas/Signature"}
        shim: {type: string, description: The shim that brought the proof.}
        reporter: {type: string, description: The person who brought the proof from an action log.}
        closed: {$ref: "#/components/schemas/Signature"}
    Signature:
      type: object
      required: [by, why, at]
      properties:
        by: {type: string}
        why: {type: string}
        at: {$ref: "#/components/schemas/Time"}
    Attempts:
      type: object
      required: [cell, attempts, through, last, now_us]
      properties:
        cell: {type: string}
        attempts:
          type: array
          items:
            type: object
            required: [call, stage]
            properties:
              call: {type: string}
              stage: {type: string, enum: [sent, answered, void]}
              why: {type: string, description: "A person's reason, if a person gave the answer."}
              performed: {type: boolean, description: "It is still out, and has had a reply that proves it."}
              epoch: {type: integer, format: int64}
              sent_us: {type: integer, format: int64}
              answered_us: {type: integer, format: int64}
              request: {type: string, description: "A JSON object with what its line of an action log must have as its request."}
              reply: {type: string, description: "The same for its reply."}
              instance: {type: string}
        through: {type: integer, format: int64}
        last: {type: integer, format: int64}
        unfinished:
          type: array
          description: Those of the page's orders that have not ended.
          items: {type: object, properties: {tenant: {type: string}, id: {type: string}, position: {type: integer, format: int64}, parked: {type: boolean}}}
        parked: {type: string, description: "It asks for the next page of deferred orders, and is left out if there is none."}
        taken_us: {type: integer, format: int64, description: How long an order's id stays taken at least.}
        window_us: {type: integer, format: int64, description: How long a dose counts.}
        expired_us: {type: integer, format: int64, description: An order that ended by then is past its retention.}
        fenced_at: {type: integer, format: int64, description: "The last position that the cell had given out, if it is fenced."}
        fenced_admission: {type: integer, format: int64, description: The last admission number that a fenced cell had.}
        brought:
          type: array
          description: The attempts in the records that came with a move. Only a fenced cell lists them.
          items:
            type: object
            properties:
              call: {type: string}
              complete: {type: boolean, description: "Its system answered it, and the cell has all the changes of its order."}
        witnesses:
          type: array
          description: On a fenced cell's first page, the system's shims that remember what it has forgotten.
          items:
            type: object
            properties:
              shim: {type: string}
              throughout: {type: boolean, description: It has noted its calls since before the first order that the cell forgot.}
              sightings:
                type: array
                description: Calls that it saw performed, by hashes of their ids and of their instances' names.
                items: {type: object, properties: {call: {type: string}, instance: {type: integer, format: int64}, at_us: {type: integer, format: int64}}}
        narrowed: {type: boolean, description: Some hospitals are left out.}
        ended_epoch: {type: integer, format: int64, description: The latest of the system's epochs that is over.}
        now_us: {type: integer, format: int64, description: "The leader's clock, which the other times are by, in Unix microseconds."}
    Orders:
      type: object
      required: [orders]
      properties:
        orders: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: string, description: "Give it as after for the next page. The last page has none."}
    Events:
      type: object
      required: [events, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: string}
    Event:
      type: object
      description: It has the order's own fields, unless it is of an incident that lacks them.
      required: [id, kind, at, hospital, order_id]
      properties:
        id: {type: string, description: The same whenever the event is repeated.}
        kind: {type: string, description: "released, rejected, failed, movement or incident. Pass over any other."}
        at: {$ref: "#/components/schemas/Time"}
        hospital: {$ref: "#/components/schemas/ID"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        override: {$ref: "#/components/schemas/OrderID"}
        patient: {$ref: "#/components/schemas/ID"}
        cabinet: {$ref: "#/components/schemas/ID"}
        drug: {$ref: "#/components/schemas/ID"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ordered_at: {$ref: "#/components/schemas/Time"}
        namespace: {type: string}
        prescription: {$ref: "#/components/schemas/ID"}
        movement: {$ref: "#/components/schemas/MovementParts"}
        notes:
          type: object
          description: What a movement has done, as in its record. An event from before format 14 has none.
          required: [effect]
          properties:
            effect: {$ref: "#/components/schemas/Effect"}
            counted_under: {$ref: "#/components/schemas/ID"}
            dose: {$ref: "#/components/schemas/OrderID"}
        by: {$ref: "#/components/schemas/By"}
        reason: {type: string, description: As in the record of an order that was rejected or failed.}
        incident: {$ref: "#/components/schemas/Incident"}
    Export:
      type: object
      required: [cell, orders, through, last, expired]
      properties:
        cell: {type: string}
        orders: {type: array, items: {$ref: "#/components/schemas/Record"}}
        through: {type: integer, format: int64, description: The slot to go on after. The export has caught up once it is last.}
        last: {type: integer, format: int64}
        expired: {type: integer, format: int64, description: "The newest slot that is past retention, and might have been exported."}
    Memory:
      type: object
      required: [since]
      properties:
        since: {$ref: "#/components/schemas/Time"}
    Placement:
      type: object
      required: [founding, hospitals, cells]
      properties:
        founding: {type: array, items: {type: string}, description: The cells over which other hospitals are hashed.}
        hospitals: {type: object, additionalProperties: {type: string}, description: Each hospital's cell.}
        cells: {type: object, additionalProperties: {type: array, items: {type: string}}, description: The URLs of each cell's replicas.}
        answered_by: {type: string, description: The cell of this replica. This and the rest are for a service that calls this one.}
        deployment_id: {type: string}
        api_words: {type: object, additionalProperties: {type: string}, description: The application's words for a tenant and a task.}
        token_roles: {type: array, items: {type: string, enum: [submitting, reading, resolving, admin]}, description: In the library's words.}
    Status:
      type: object
      required: [name, cell, role, in_flight, in_doubt]
      properties:
        name: {type: string}
        cell: {type: string}
        zone: {type: string}
        role: {type: string, enum: [leader, follower, recovering, spare]}
        machine: {type: string, description: "In a cell with spares, the node that answers. Its name is the replica's that it holds, if any."}
        holders:
          type: object
          description: In such a cell. Of two, the later has the higher restored_ms, or else the higher version.
          properties:
            restored_ms: {type: integer, format: int64}
            version: {type: integer, format: int64}
            machines: {type: object, additionalProperties: {type: string}, description: The machine that holds each replica's name.}
        spares_ready: {type: array, items: {type: string}}
        irreplaceable: {type: object, additionalProperties: {type: string, enum: [no_spare, full_zones]}, description: Why no spare can take each silent name.}
        disk_full: {type: boolean, description: "A spare has no room to spare, and so takes no name."}
        awaits_spares: {type: array, items: {type: string}, description: "The silent spares that a cell which has lost three disks must hear before it goes on."}
        keeps_damaged_disk: {type: boolean, description: "A spare has a disk that was set aside, which only an operator deletes."}
        keeps_disk_of: {type: string, description: The name whose disk a spare has yet to erase.}
        serving: {type: boolean}
        halt: {type: string, description: "Why the cell serves nobody. The runbook has an entry for each reason."}
        trusted: {type: boolean}
        waiting:
          type: object
          description: Present while some hospitals get 503, because the cell was unfenced without an action log.
          required: [without]
          properties:
            without: {type: array, items: {type: string}, description: The instances whose logs were missing.}
        fence:
          type: object
          description: Present while the cell is fenced, because a witness remembers something that it has forgotten.
          required: [position, witnesses]
          properties:
            position: {type: integer, format: int64, description: The newest position that the cell had when it was fenced.}
            unmarked: {type: array, items: {type: string}, description: "The shims that have yet to leave the fence's mark in their systems' action logs."}
            witnesses:
              type: array
              items:
                type: object
                description: The last that one witness saw of the lost history.
                required: [name, entry, position, at]
                properties:
                  name: {type: string}
                  entry: {type: integer, format: int64}
                  position: {type: integer, format: int64}
                  at: {type: string, format: date-time}
        disk_age_ms: {type: integer, format: int64, description: "How long ago its data folder was begun, restored or converted."}
        room:
          type: object
          description: What is left of its disk. Below low_bytes it warns, and below spare_bytes it has no room to spare.
          required: [state, free_bytes, low_bytes, spare_bytes]
          properties:
            state: {type: string, enum: [ample, low, full]}
            free_bytes: {type: integer, format: int64}
            low_bytes: {type: integer, format: int64}
            spare_bytes: {type: integer, format: int64}
        disks_full: {type: boolean, description: "The cell answers new orders with 429, since fewer than three replicas have room to spare."}
        disk_loss:
          type: string
          enum: [set_aside, blank, rolled_back]
          description: Present until a replica that is known to have lost its disk has caught up. Nobody can vouch for it.
        term: {type: integer, format: int64}
        applied: {type: integer, format: int64}
        in_flight: {type: integer, format: int64, description: "The orders that have not ended, the deferred ones among them."}
        in_doubt: {type: integer, format: int64}
        incidents: {type: integer, format: int64, description: The open ones.}
        backup_age_ms: {type: integer, format: int64, description: "How far the cell's newest backup is behind it. Absent if it has none."}
        unmeasured_ms: {type: integer, format: int64, description: "How much longer recent doses count, since no machine measured that much time. Absent if none do."}
        versions:
          type: object
          description: Each version has the whole numbers `rules` and `library`, and each range an `oldest` and a `newest` version.
          properties:
            cell: {type: object, description: The version that the cell goes by.}
            oldest_in_use: {type: integer, format: int64, description: "The oldest rules under which an order has yet to end, or else the cell's."}
            own: {type: object, description: The range that this replica's build has.}
            shims: {type: object, description: "The range of each shim that it is in touch with, by name."}
            spares: {type: object, description: "The same for each spare."}
            awaited_system: {type: string, description: "A system that a newer version calls, and that no shim is ready to reach."}
        sync_ms: {type: integer, format: int64, description: How long a write of the replica's log now takes.}
        slow:
          type: string
          enum: [disk, processor_or_network]
          description: What is far slower than at its peers, while the replica asks clients to avoid it.
        holdups:
          type: array
          description: The worst causes for which orders have been waiting for longer than a call may take.
          items:
            type: object
            required: [system, waiting, one_call]
            properties:
              system: {type: string, description: "Empty if they wait for no system, as behind a fault of the rules."}
              slow: {type: boolean, description: "The system is in reach, and only busy or slow to answer."}
              unsent: {type: string, description: "A field that the system's mapping must send before movements can call it."}
              waiting: {type: integer, format: int64, description: The orders that it holds up.}
              one_call: {type: boolean, description: "They wait behind one unanswered call, and not for the system as a whole."}
              call: {type: string, description: "That call, if it holds up more than one order and the token may know of it."}
        failing:
          type: object
          description: Present while most of the orders that ended in the last five seconds failed.
          required: [failed, ended, reason]
          properties:
            failed: {type: integer, format: int64}
            ended: {type: integer, format: int64}
            reason: {type: string, description: That of the latest failure.}
        demand:
          type: object
          description: >-
            An estimate of the orders a second that this replica was sent in the last five seconds, with resends and those that it refused.
            Only an admin's token for every hospital gets it.
          required: [rate]
          properties:
            rate: {type: integer, format: int64}
            busiest: {type: object, additionalProperties: {type: integer, format: int64}, description: The rates of the five hospitals that sent most.}
            refused: {$ref: "#/components/schemas/Refused"}
            overloaded: {type: boolean, description: The replica has just had more than its cell could take.}
        stalls:
          type: array
          description: The replica's latest delays of 25 ms or more, within the past minute.
          items:
            type: object
            required: [kind, began, ms]
            properties:
              kind: {type: string, enum: [loop, engine, processor, sync, collection, link]}
              peer: {type: string, description: The other end of a link.}
              began: {type: string, format: date-time}
              ms: {type: integer, format: int64}
    Refused:
      type: array
      description: The 429s of the last five seconds, by hospital and cause, the most first. A status has only five.
      items:
        type: object
        required: [name, cause, count]
        properties:
          name: {type: string}
          cause: {type: string}
          count: {type: integer, format: int64}
    Problem:
      type: object
      description: RFC 9457.
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer, format: int32}
        detail: {type: string}
        field: {type: string, description: The field at fault.}
        cause:
          type: string
          description: >-
            Why a 429 was given. overload: the cell is offered more than it can do. queue_full: the sender's share of one of this replica's queues is full.
            token_full: the token has too many requests waiting. cell_full, deferred_full: the cell, or the hospital's share of it, has too many
            unfinished or deferred orders. lane_full: too many orders wait for this bin or patient. disk_full: fewer than three replicas have room to spare. A 422 has too_early if ordered_at is too far ahead,
            too_old if it is too long ago, and unserved if the hospital lacks an instance of some system:
            a sending that is still on its way may be admitted once that is no longer so. A 409 has already_closed if another closure came first.
          enum: [overload, queue_full, token_full, cell_full, deferred_full, lane_full, disk_full, too_early, too_old, unserved, already_closed]
        order: {$ref: "#/components/schemas/Record"}
