// Inserts rows through a Node.js driver. ../../doc.go describes the protocol.
const readline = require("node:readline");

const { PGHOST, PGPORT, PGSSLMODE } = process.env;
const ssl = PGSSLMODE !== "disable";
const copies = Number(process.env.COPIES ?? 0);
const rows = (row) => (copies ? Array(copies).fill(row) : row);

function usePg(name) {
  const { Pool } = require("pg");
  const pool = new Pool({ max: 1 });
  pool.on("error", console.error); // pg requires a listener for idle connections.
  const insert = `INSERT INTO history (workflow_id, seq, kind, payload, blob, tags)
    VALUES ($1, $2, $3, $4, $5, $6) RETURNING id`;
  const text = process.env.STATEMENT ?? insert;
  return async (row) => (await pool.query({ name, text, values: Object.values(row) })).rows[0].id;
}

function usePostgres(postgres) {
  const sql = postgres({ max: 1, ssl });
  return async (row) => (await sql`INSERT INTO history ${sql(rows(row))} RETURNING id`).at(-1).id;
}

function useKnex() {
  const knex = require("knex")({ client: "pg", connection: {}, pool: { min: 1, max: 1 }, log: { warn: console.error } });
  return async (row) => (await knex("history").insert(rows(row)).returning("id")).at(-1).id;
}

function useSequelize() {
  const { Sequelize, DataTypes } = require("sequelize");
  const sequelize = new Sequelize({ dialect: "postgres", host: PGHOST, port: PGPORT, logging: false, pool: { max: 1 } });
  const columns = {
    workflow_id: DataTypes.UUID,
    seq: DataTypes.INTEGER,
    kind: DataTypes.STRING,
    payload: DataTypes.JSONB,
    blob: DataTypes.BLOB,
    tags: DataTypes.ARRAY(DataTypes.TEXT),
  };
  const History = sequelize.define("history", columns, { tableName: "history", timestamps: false });
  return async (row) => (copies ? (await History.bulkCreate(rows(row))).at(-1) : await History.create(row)).id;
}

function usePrisma() {
  const { PrismaClient } = require("@prisma/client");
  const { PrismaPg } = require("@prisma/adapter-pg");
  const prisma = new PrismaClient({ adapter: new PrismaPg({ max: 1 }) });
  if (copies) {
    return async (row) => (await prisma.history.createManyAndReturn({ data: rows(row) })).at(-1).id;
  }
  return async (data) => (await prisma.history.create({ data })).id;
}

const setups = {
  "node-postgres": () => usePg(),
  "node-postgres-named": () => usePg("append"),
  "postgres.js-3": () => usePostgres(require("postgres3")),
  "postgres.js-4": () => usePostgres(require("postgres").default),
  knex: useKnex,
  sequelize: useSequelize,
  prisma: usePrisma,
};

function parse(line) {
  const [workflow_id, seq, kind, payload, blob, tags] = line.split("\t");
  return {
    workflow_id,
    seq: Number(seq),
    kind: kind || null,
    payload: JSON.parse(payload),
    blob: Buffer.from(blob, "hex"),
    tags: tags.split("|"),
  };
}

// Sequelize and Prisma wrap the driver's error. Only a server's error has a severity.
function describe(error) {
  const { originalCode, originalMessage } = (error.meta?.driverAdapterError ?? error).cause ?? {};
  if (originalCode) {
    return `${originalCode} ${originalMessage}`;
  }
  const { severity, code, message, detail } = error.original ?? error;
  return `${severity ? code : "-"} ${message} ${detail ?? ""}`.replaceAll("\n", " ");
}

async function main() {
  const insert = setups[process.argv[2]]();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    try {
      console.log(`ok ${await insert(parse(line))}`);
    } catch (error) {
      console.log(`error ${describe(error)}`);
    }
  }
  process.exit();
}

main();
