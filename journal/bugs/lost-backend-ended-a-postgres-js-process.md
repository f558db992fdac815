# A lost backend ended a postgres.js process

postgres.js 3 ends each login with a query for types, and an error for that is an unhandled rejection, which ends the application. A node closed the connection in place of a refusal,
but still sent an error if the query lost its backend. It now closes there too, and the driver connects again. The case is `crash-lost-backend-at-login-ends-a-postgresjs-process`.
