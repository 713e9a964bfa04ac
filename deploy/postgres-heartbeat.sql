-- The heartbeat of a Debezium connector whose tables Furrow follows, for PostgreSQL 14 and later.
--
-- Some statements change a table's rows without logging them, and no record shows that. So each
-- heartbeat compares the system catalogs with what it last saw, and says when they last differed in
-- such a way. It takes no lock on a followed table. See docs/guides/kafka.md#change-feeds.
--
-- Run this file in the connector's database as the tables' owner, and then once as a superuser, for
-- the event triggers at its end. It can be run again.

CREATE SCHEMA IF NOT EXISTS furrow;

CREATE TABLE IF NOT EXISTS furrow.followed (
  publication name,
  schema_name name,
  table_name  name,
  shape       jsonb,          -- What furrow.shape last gave, with the columns that have gone since.
  changes     jsonb NOT NULL, -- The last of each column, and under '' that of the whole table.
  PRIMARY KEY (publication, schema_name, table_name)
);

-- Each heartbeat names the one before, so that a database which has gone back in time shows.
CREATE TABLE IF NOT EXISTS furrow.last_beat (
  is_only  boolean PRIMARY KEY DEFAULT true CHECK (is_only),
  own      bigint NOT NULL, -- Its time in nanoseconds, or more, so that it rises.
  previous bigint NOT NULL
);
INSERT INTO furrow.last_beat VALUES (true, extract(epoch FROM clock_timestamp()) * 1e9, 0)
ON CONFLICT DO NOTHING;

-- The heartbeat runs as whoever first ran this file, and another may have run it now.
DO $$ BEGIN
  EXECUTE format('ALTER TABLE furrow.last_beat OWNER TO %s',
    (SELECT relowner::regrole FROM pg_class WHERE oid = 'furrow.followed'::regclass));
END $$;

-- It sends nothing. PostgreSQL refuses SET UNLOGGED for a table that a publication names, and a
-- transaction that sets it and takes it back would look like a VACUUM FULL.
DO $$ BEGIN
  CREATE PUBLICATION furrow_keeps_logged WITH (publish = '');
EXCEPTION WHEN duplicate_object THEN NULL;
END $$;

-- A table and all below it. pg_partition_tree would wait for a migration's lock.
CREATE OR REPLACE FUNCTION furrow.family(root oid) RETURNS SETOF pg_class
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE member(id) AS (
    SELECT root UNION SELECT inhrelid FROM pg_inherits JOIN member ON inhparent = id)
  SELECT pg_class.* FROM pg_class JOIN member ON oid = id
$$;

-- Whether row security keeps some of a table's rows from this session's role.
CREATE OR REPLACE FUNCTION furrow.hides_rows(t pg_class, is_forced boolean) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT (is_forced OR NOT pg_has_role(session_user, t.relowner, 'USAGE'))
    AND NOT (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = session_user)
$$;

-- The entry by which a publication has all of a schema. PostgreSQL 14 has none.
CREATE OR REPLACE FUNCTION furrow.listing(publication name, schema_id oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF to_regclass('pg_publication_namespace') IS NULL THEN
    RETURN '';
  END IF;
  RETURN coalesce((SELECT n.oid::text FROM pg_publication p JOIN pg_publication_namespace n ON pnpubid = p.oid
                   WHERE pubname = publication AND pnnspid = schema_id), '');
END
$$;

-- What the catalogs say of a table, or null if there is none.
CREATE OR REPLACE FUNCTION furrow.shape(publication name, schema_name name, table_name name)
RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT jsonb_build_object(
    'id', t.oid,
    'is_partitioned', t.relkind = 'p',
    -- A row type's version changes with its table's name.
    'naming', (SELECT xmin::text FROM pg_type WHERE oid = t.reltype),
    'files', (SELECT coalesce(jsonb_object_agg(oid, relfilenode), '{}')
              FROM furrow.family(t.oid) WHERE relkind <> 'p'),
    'links', (SELECT coalesce(jsonb_object_agg(inhrelid, link.xmin::text), '{}')
              FROM furrow.family(t.oid) part JOIN pg_inherits link ON inhparent = part.oid),
    'columns', (SELECT coalesce(jsonb_object_agg(attname, jsonb_build_object(
                  'number', attnum,
                  'version', concat_ws(' ', a.xmin, a.cmin),
                  'is_generated', attgenerated <> '',
                  'has_zone', atttypid = 'timestamptz'::regtype,
                  'is_filled', atthasdef OR attnotnull OR typdefault IS NOT NULL OR attname = ANY (ARRAY(
                    -- A partitioned table keeps such values only in its partitions.
                    SELECT attname FROM pg_attribute WHERE atthasmissing
                      AND attrelid = (SELECT min(oid) FROM furrow.family(t.oid) WHERE relkind = 'r'))),
                  'labels', (SELECT coalesce(jsonb_object_agg(e.oid, enumlabel), '{}')
                             FROM pg_enum e WHERE enumtypid IN (y.oid, typbasetype)))), '{}')
                FROM pg_attribute a JOIN pg_type y ON y.oid = atttypid
                WHERE attrelid = t.oid AND attnum > 0),
    'publication', (SELECT concat_ws(' ', p.oid, p.xmin, r.oid)
                    FROM pg_publication p
                    LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = t.oid
                    WHERE pubname = publication),
    'listing', furrow.listing(publication, n.oid),
    'schema', n.xmin::text,
    'move_watch', (SELECT xmin::text FROM pg_event_trigger WHERE evtname = 'furrow_moved' AND evtenabled = 'A'),
    -- What furrow.moved has noted.
    'moved', coalesce((SELECT substring(obj_description(oid, 'pg_trigger') FROM 'moved=(\d+)')
                       FROM pg_trigger WHERE tgrelid = t.oid AND tgname = 'furrow_truncated'), ''),
    'guard', (SELECT r.oid FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
              WHERE pubname = 'furrow_keeps_logged' AND prrelid = t.oid),
    'versions', (SELECT jsonb_object_agg(oid, xmin::text) FROM pg_class
                 WHERE oid IN (SELECT oid FROM furrow.family(t.oid) WHERE relkind = 'r' OR oid = t.oid)),
    -- By table, the two triggers that furrow.altered needs.
    'watches', (SELECT jsonb_object_agg(part.oid, concat_ws(' ', e.xmin, g.oid))
                FROM furrow.family(t.oid) part
                JOIN pg_trigger g ON tgrelid = part.oid AND tgname IN ('furrow_truncated', 'furrow_emptied')
                JOIN pg_event_trigger e ON evtname = 'furrow_altered' AND evtenabled = 'A'),
    -- What furrow.altered has noted, by table and kind.
    'lapses', (SELECT coalesce(jsonb_object_agg(part.oid || ' ' || key, value), '{}')
               FROM furrow.family(t.oid) part
               JOIN pg_trigger g ON tgrelid = part.oid AND tgname IN ('furrow_truncated', 'furrow_emptied'),
               LATERAL (SELECT m[1], m[2] FROM regexp_matches(
                 obj_description(g.oid, 'pg_trigger'), '(\w+)=(\d+)', 'g') m) noted(key, value)
               WHERE key = 'identity' OR key IN ('forced', 'secured') AND part.oid = t.oid
                 AND furrow.hides_rows(t, key = 'forced')),
    'fault', CASE
      WHEN EXISTS (SELECT FROM furrow.family(t.oid) WHERE relkind <> 'p' AND relreplident <> 'f')
        THEN 'lacked REPLICA IDENTITY FULL, which furrow.follow sets'
      WHEN EXISTS (SELECT FROM furrow.family(t.oid) WHERE relkind = 'f' OR relpersistence <> 'p')
        THEN 'was unlogged or foreign, at least in part'
      WHEN t.relkind <> 'p' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = t.oid)
        THEN 'had heirs, whose changes go to other topics'
      WHEN t.relrowsecurity AND furrow.hides_rows(t, t.relforcerowsecurity)
        THEN format('had row security, which hides rows from a snapshot unless %s has BYPASSRLS', session_user)
      WHEN NOT EXISTS (
          SELECT FROM pg_publication p JOIN pg_publication_tables listed USING (pubname)
          WHERE pubname = publication AND schemaname = schema_name AND tablename = table_name
            AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
            AND to_jsonb(listed) ->> 'rowfilter' IS NULL)
        THEN format('was not in the publication %s with all its rows and operations', publication)
      END)
  FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname = schema_name AND relname = table_name AND relkind IN ('r', 'p')
$$;

-- What may have changed rows between two shapes, by column, or under '' for the whole table.
CREATE OR REPLACE FUNCTION furrow.differences(old jsonb, new jsonb)
RETURNS TABLE (subject text, what text)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH files AS (
    SELECT key::oid AS id, was.value AS was, has.value AS has
    FROM jsonb_each(old -> 'files') was FULL JOIN jsonb_each(new -> 'files') has USING (key)),
  rewrite AS (SELECT EXISTS (SELECT FROM files WHERE was <> has) AS happened)
  SELECT * FROM (
    SELECT '' AS subject, CASE
      WHEN new IS NULL THEN 'did not exist'
      WHEN new ->> 'fault' IS NOT NULL THEN new ->> 'fault'
      WHEN old -> 'id' IS DISTINCT FROM new -> 'id' THEN 'was replaced by another of its name'
      WHEN old -> 'naming' <> new -> 'naming' THEN 'was renamed, or given to another owner'
      WHEN old ->> 'publication' <> new ->> 'publication' OR old -> 'listing' <> new -> 'listing'
        THEN 'had its publication altered'
      WHEN old -> 'moved' <> new -> 'moved'
        THEN 'had its schema altered, lost a partition or became one, if only for a while'
      WHEN old -> 'schema' <> new -> 'schema' AND (old ->> 'move_watch' = new ->> 'move_watch') IS NOT TRUE
        THEN 'had its schema altered without furrow_moved, which a superuser must create'
      WHEN new ->> 'guard' IS NULL OR old -> 'guard' <> new -> 'guard'
        THEN 'was not in furrow_keeps_logged, where furrow.follow puts it'
      WHEN NOT new -> 'links' @> (old -> 'links') OR EXISTS (SELECT FROM files WHERE has IS NULL)
        THEN 'lost a partition, if only for a while'
      WHEN EXISTS (SELECT FROM files
                   WHERE CASE WHEN was IS NULL THEN pg_relation_size(id) > 0 END)
        THEN 'gained a partition that had rows'
      -- Only the TRUNCATE of a whole table is sent, and furrow.truncated excuses that.
      WHEN happened AND (new -> 'is_partitioned')::boolean
        THEN 'had a partition truncated or rewritten'
      WHEN old ->> 'fault' ~ 'REPLICA IDENTITY|row security' THEN old ->> 'fault'
      WHEN NOT old -> 'lapses' @> (new -> 'lapses')
        THEN 'lacked REPLICA IDENTITY FULL or had row security, if only for a while'
      WHEN EXISTS (SELECT FROM jsonb_each(old -> 'versions')
                   WHERE value <> new -> 'versions' -> key
                     AND (old -> 'watches' -> key = new -> 'watches' -> key) IS NOT TRUE)
        THEN 'was altered without the triggers of furrow.follow, or without furrow_altered, which a superuser must create'
      END AS what
    FROM rewrite
    UNION ALL
    SELECT alias, CASE
      WHEN old -> 'columns' -> name -> 'number' <> has -> 'number'
        THEN 'was replaced by another of its name'
      WHEN was IS NULL THEN CASE WHEN (has -> 'is_filled')::boolean OR happened
        THEN 'was added with a value for each row' END
      WHEN happened AND was -> 'version' <> has -> 'version' THEN 'was rewritten'
      WHEN was -> 'has_zone' <> has -> 'has_zone' THEN 'gained or lost its time zone'
      WHEN NOT has -> 'labels' @> (was -> 'labels') THEN 'had a value of its enum renamed'
      END
    FROM rewrite, jsonb_each(new -> 'columns') AS c(name, has)
    LEFT JOIN LATERAL (
      SELECT value AS was FROM jsonb_each(old -> 'columns')
      WHERE value -> 'number' = has -> 'number' ORDER BY key = name DESC LIMIT 1) renamed ON true
    -- A definition may know the column by any name that it has had.
    CROSS JOIN LATERAL (
      SELECT name AS alias UNION
      SELECT key FROM jsonb_each(old -> 'columns') WHERE value -> 'number' = has -> 'number') names
    WHERE old -> 'id' = new -> 'id') found
  WHERE what IS NOT NULL
$$;

CREATE OR REPLACE FUNCTION furrow.change(what text) RETURNS jsonb
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT jsonb_build_object('what', what, 'at', ceil(extract(epoch FROM clock_timestamp()) * 1000))
$$;

-- Each connector gets the heartbeats of all, and can't tell its own. So a heartbeat speaks for every
-- publication under which its tables are followed.
CREATE OR REPLACE FUNCTION furrow.covered(own name) RETURNS SETOF furrow.followed
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT f.* FROM furrow.followed f JOIN furrow.followed named USING (schema_name, table_name)
  WHERE named.publication = own AND (f.publication = own OR f.publication IN (SELECT pubname FROM pg_publication))
$$;

-- The connector's heartbeat.action.query. A message's prefix is text in every encoding.
CREATE OR REPLACE FUNCTION furrow.heartbeat(publication name DEFAULT 'dbz_publication')
RETURNS pg_lsn LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  WITH seen AS MATERIALIZED (
    SELECT f.publication, schema_name, table_name, shape AS old,
           furrow.shape(f.publication, schema_name, table_name) AS new
    FROM furrow.covered(heartbeat.publication) f),
  judged AS MATERIALIZED (
    SELECT seen.publication, schema_name, table_name, old,
           CASE WHEN old -> 'id' = new -> 'id'
             THEN jsonb_set(new, '{columns}', (old -> 'columns') || (new -> 'columns'))
             ELSE new END AS shape,
           (SELECT jsonb_object_agg(subject, furrow.change(what))
            FROM furrow.differences(old, new)) AS changes
    FROM seen)
  UPDATE furrow.followed f SET shape = j.shape, changes = f.changes || coalesce(j.changes, '{}')
  FROM judged j
  WHERE (f.publication, f.schema_name, f.table_name) = (j.publication, j.schema_name, j.table_name)
    AND (j.changes IS NOT NULL OR j.shape IS DISTINCT FROM j.old);

  -- The random part tells two histories apart, even while the clock is behind the last number.
  UPDATE furrow.last_beat SET previous = own,
    own = greatest(own, extract(epoch FROM clock_timestamp()) * 1e9) + 1 + (random() * 1e6)::bigint;

  WITH newest AS (
    SELECT schema_name, table_name, jsonb_object_agg(key, value ORDER BY value -> 'at') AS changes
    FROM furrow.covered(heartbeat.publication) f, jsonb_each(changes)
    WHERE f.publication = heartbeat.publication OR value ->> 'what' <> 'began to be followed'
    GROUP BY schema_name, table_name)
  SELECT pg_logical_emit_message(true, jsonb_build_object(
           'furrow', coalesce(jsonb_object_agg(schema_name || '.' || table_name, coalesce(newest.changes, '{}') || (
             -- A snapshot has such a column and a change does not, so this never ends.
             SELECT coalesce(jsonb_object_agg(key, furrow.change('was generated, and so in no change,')), '{}')
             FROM jsonb_each(shape -> 'columns') WHERE value -> 'is_generated' = 'true')), '{}'),
           'furrow_link', (
             SELECT jsonb_build_object('own', own, 'previous', previous, 'history',
               system_identifier || ' ' || left(pg_walfile_name(pg_current_wal_lsn()), 8))
             FROM furrow.last_beat, pg_control_system()))::text, '')
  FROM furrow.followed f LEFT JOIN newest USING (schema_name, table_name)
  WHERE f.publication = heartbeat.publication;
$$;

-- Has the database log a table's whole rows, and the heartbeats report on it. A snapshot must follow.
CREATE OR REPLACE FUNCTION furrow.follow(target regclass, publication name DEFAULT 'dbz_publication')
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  part regclass;
BEGIN
  FOR part IN SELECT oid FROM furrow.family(target) WHERE relreplident <> 'f' LOOP
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', part);
  END LOOP;
  IF NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
                 WHERE pubname = 'furrow_keeps_logged' AND prrelid = target) THEN
    EXECUTE format('ALTER PUBLICATION furrow_keeps_logged ADD TABLE ONLY %s', target);
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'furrow_truncated') THEN
    EXECUTE format('CREATE TRIGGER furrow_truncated AFTER TRUNCATE ON %s
                    EXECUTE FUNCTION furrow.truncated()', target);
  END IF;
  FOR part IN SELECT oid FROM furrow.family(target) leaf WHERE relkind = 'r' AND oid <> target
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = leaf.oid AND tgname = 'furrow_emptied') LOOP
    EXECUTE format('CREATE TRIGGER furrow_emptied BEFORE TRUNCATE ON %s
                    EXECUTE FUNCTION furrow.emptied()', part);
  END LOOP;
  -- A partition that is empty now brings no rows, whatever it holds by the next heartbeat.
  UPDATE furrow.followed SET shape = jsonb_set(shape, '{files}', (
      SELECT coalesce(jsonb_object_agg(oid, relfilenode), '{}') FROM furrow.family(target)
      WHERE relkind <> 'p' AND pg_relation_size(oid) = 0) || (shape -> 'files'))
  WHERE (shape ->> 'id')::oid = target;
  INSERT INTO furrow.followed
  SELECT publication, nspname, relname, furrow.shape(publication, nspname, relname),
         jsonb_build_object('', furrow.change('began to be followed'))
  FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace WHERE t.oid = target
  ON CONFLICT DO NOTHING;
END
$$;

-- Says that nothing so far has changed a table's rows unlogged, so that it needs no snapshot.
CREATE OR REPLACE FUNCTION furrow.vouch(target regclass) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  UPDATE furrow.followed SET shape = furrow.shape(publication, schema_name, table_name),
    changes = jsonb_strip_nulls(jsonb_build_object('furrow.truncated', changes -> 'furrow.truncated'))
  FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace
  WHERE t.oid = target AND (schema_name, table_name) = (nspname, relname)
$$;

-- A TRUNCATE ends all earlier rows, so nothing before it matters. Furrow checks that it was sent.
CREATE OR REPLACE FUNCTION furrow.truncated() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM furrow.vouch(TG_RELID) FROM furrow.followed
  WHERE (schema_name, table_name) = (TG_TABLE_SCHEMA, TG_TABLE_NAME)
  HAVING bool_and(furrow.shape(publication, schema_name, table_name) ->> 'fault' IS NULL);
  UPDATE furrow.followed
  SET changes = changes || jsonb_build_object('furrow.truncated', furrow.change('was truncated'))
  WHERE (schema_name, table_name) = (TG_TABLE_SCHEMA, TG_TABLE_NAME);
  RETURN NULL;
END
$$;

-- A partition that is truncated twice in one transaction keeps its file, so this forgets the file.
CREATE OR REPLACE FUNCTION furrow.emptied() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE furrow.followed SET shape = jsonb_set(shape, ARRAY['files', TG_RELID::text], '"0"')
  WHERE shape -> 'files' ? TG_RELID::text;
  RETURN NULL;
END
$$;

-- A replica identity or row security that is put back leaves no trace of its own. So this notes each
-- in the comment of one of the table's triggers, which needs no right beyond the owner's.
DO $do$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'furrow_altered') THEN
    -- It runs in everyone's statements, so it must be the superuser's own. A refusal takes it back.
    DROP FUNCTION IF EXISTS furrow.altered;
    CREATE FUNCTION furrow.altered() RETURNS event_trigger
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
      lapse record;
    BEGIN
      FOR lapse IN
        SELECT DISTINCT g.oid, tgname, t.oid::regclass AS target, kind
        FROM pg_event_trigger_ddl_commands() c
        JOIN pg_class t ON c.classid = 'pg_class'::regclass AND t.oid = objid
        JOIN pg_trigger g ON tgrelid = t.oid AND tgname IN ('furrow_truncated', 'furrow_emptied'),
        unnest(ARRAY[
          CASE WHEN relkind = 'r' AND relreplident <> 'f' THEN 'identity' END,
          CASE WHEN relrowsecurity THEN CASE WHEN relforcerowsecurity THEN 'forced' ELSE 'secured' END END]) kind
        WHERE kind IS NOT NULL
      LOOP
        EXECUTE format('COMMENT ON TRIGGER %I ON %s IS %L', lapse.tgname, lapse.target, concat(
          regexp_replace(obj_description(lapse.oid, 'pg_trigger'), lapse.kind || '=\d+ ', ''),
          lapse.kind, '=', (extract(epoch FROM clock_timestamp()) * 1e6)::bigint, ' '));
      END LOOP;
    END
    $$;
    CREATE EVENT TRIGGER furrow_altered ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION furrow.altered();
    ALTER EVENT TRIGGER furrow_altered ENABLE ALWAYS;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE NOTICE 'until a superuser runs this file, any ALTER TABLE or GRANT makes its table stale';
END $do$;

-- Nor does a schema's name that is put back, or a partition that comes and goes. This notes those in
-- the same way, for whoever runs the statement. So it calls nothing that a table's owner has made.
DO $do$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'furrow_moved') THEN
    DROP FUNCTION IF EXISTS furrow.moved;
    CREATE FUNCTION furrow.moved() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
      root record;
      subjects oid[] := ARRAY(
        SELECT objid FROM pg_event_trigger_ddl_commands() c LEFT JOIN pg_class t ON t.oid = objid
        WHERE c.classid = 'pg_namespace'::regclass OR relkind = 'p' OR relispartition);
    BEGIN
      IF subjects = '{}' AND tg_tag <> 'DROP TABLE' THEN
        RETURN;
      END IF;
      FOR root IN
        SELECT t.oid::regclass AS target, note, parts,
               parts < noted OR relnamespace = ANY (subjects) OR EXISTS (
                 SELECT FROM pg_inherits link
                 WHERE inhrelid = t.oid AND inhparent = ANY (subjects) AND age(link.xmin) <= 0) AS has_moved,
               parts <> coalesce(noted, 1) AS is_recounted
        FROM pg_trigger g JOIN pg_class t ON t.oid = tgrelid,
        LATERAL (SELECT coalesce(obj_description(g.oid, 'pg_trigger'), '')) comment(note),
        LATERAL (SELECT substring(note FROM 'parts=(\d+)')::bigint) last(noted),
        LATERAL (WITH RECURSIVE member(id) AS (
                   SELECT t.oid UNION SELECT inhrelid FROM pg_inherits JOIN member ON inhparent = id)
                 SELECT count(*) FROM member) family(parts)
        WHERE tgname = 'furrow_truncated'
      LOOP
        CONTINUE WHEN root.has_moved IS NOT TRUE AND NOT root.is_recounted;
        EXECUTE format('COMMENT ON TRIGGER furrow_truncated ON %s IS %L', root.target, concat(
          regexp_replace(root.note, CASE WHEN root.has_moved THEN '(parts|moved)' ELSE 'parts' END || '=\d+ ', '', 'g'),
          'parts=', root.parts, ' ',
          CASE WHEN root.has_moved THEN 'moved=' || (extract(epoch FROM clock_timestamp()) * 1e6)::bigint || ' ' END));
      END LOOP;
    END
    $$;
    CREATE EVENT TRIGGER furrow_moved ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'ALTER SCHEMA')
    EXECUTE FUNCTION furrow.moved();
    ALTER EVENT TRIGGER furrow_moved ENABLE ALWAYS;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN NULL;
END $do$;

REVOKE ALL ON FUNCTION furrow.heartbeat FROM PUBLIC;
